package io.revmirror.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Exact copies of all disks run as a second cluster, whose terms may be lower than, equal to or
 * higher than the original's. A minority of the original's nodes then starts on those disks.
 *
 * <p>The others must stay verified and commit. Each of that minority must either report that it is
 * divergent and confirm no read, or have the leader's state.
 */
final class ClonedDiskRun {
  private final Cluster cluster;
  private final RandomGenerator random;
  private final List<SimulatedNode> intactNodes;
  private final List<SimulatedNode> replacedNodes;

  ClonedDiskRun(long seed) {
    int voterCount = seed % 2 == 0 ? 3 : 5;
    cluster = Cluster.createSettled(voterCount, seed);
    random = cluster.random;
    intactNodes = cluster.getNodes().subList(0, voterCount / 2 + 1);
    replacedNodes = cluster.getNodes().subList(voterCount / 2 + 1, voterCount);
  }

  void run() {
    Cluster clone = cluster.createClone(random.nextLong());
    extendHistory(clone);
    extendHistory(cluster);

    for (SimulatedNode node : replacedNodes) {
      cluster.markDivergent(node.getId());
      node.replaceDisk(clone.getNode(node.getId()).copyDisk());
      cluster.runFor(cluster.drawDelayMillis(10));
      node.start();
      node.getDriver().requestRead();
    }
    cluster.runFor(3000);
    cluster.commitCommand();
    cluster.runFor(6000);

    assertThat(intactNodes).allMatch(node -> node.getRaft().isVerified());
    long stateHash = cluster.waitForLeader().getDriver().getStateHash();
    for (SimulatedNode node : replacedNodes) {
      if (node.getRaft().hasDivergentHistory()) {
        assertThat(node.getDriver().getLastReadIndex()).isNull();
      } else {
        assertThat(node.getDriver().getStateHash())
            .as("state of node %d", node.getId())
            .isEqualTo(stateHash);
      }
    }
  }

  private void extendHistory(Cluster target) {
    for (int termCount = 1 + random.nextInt(3); termCount > 0; termCount--) {
      for (int count = random.nextInt(8); count > 0; count--) {
        target.commitCommand();
      }
      target.waitForConvergence();
      if (random.nextInt(3) == 0) {
        target.drawNode().getDriver().compactLog(random.nextInt(20));
      }
      if (termCount > 1 && random.nextBoolean()) {
        target.transferLeadership(target.drawNode().getId());
      } else if (termCount > 1) {
        target.getNodes().forEach(SimulatedNode::powerOff);
        target.getNodes().forEach(SimulatedNode::start);
      }
      target.waitForConvergence();
    }
  }
}

package io.revmirror.raft.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.VouchedLog;
import java.time.Instant;
import java.util.List;

/**
 * An operator vouches twice for one old disk, the second time without a minority of the nodes. They
 * then return with the history of the first vouch, which must not replace that of the second.
 */
final class RepeatedVouchRun {
  private static final long TIME_MILLIS = Instant.parse("2027-01-01T00:00:30Z").toEpochMilli();

  private final Cluster cluster;
  private final List<SimulatedNode> remainingNodes;
  private final List<SimulatedNode> absentNodes;

  RepeatedVouchRun(long seed) {
    int voterCount = seed % 2 == 0 ? 3 : 5;
    cluster = Cluster.createSettled(voterCount, seed);
    remainingNodes = cluster.getNodes().subList(0, voterCount / 2 + 1);
    absentNodes = cluster.getNodes().subList(voterCount / 2 + 1, voterCount);
  }

  void run() {
    DiskImage oldDisk = cluster.getNode(1).copyDisk();
    vouchForDisk(oldDisk, cluster.getNodes(), List.of(), TIME_MILLIS);
    for (SimulatedNode node : absentNodes) {
      cluster.transferLeadership(node.getId());
      cluster.commitCommand();
      cluster.waitForConvergence();
      if (absentNodes.size() > 1) {
        node.powerOff(); // The absent nodes end in different terms.
      }
    }
    long clockStepMillis =
        List.of(0, -1, 1, -60, 60, -200_000).get(cluster.random.nextInt(6)) * 1000L;
    vouchForDisk(oldDisk, remainingNodes, absentNodes, TIME_MILLIS + clockStepMillis);
    LogPosition saved =
        new LogPosition(cluster.commitCommand(), cluster.waitForLeader().getRaft().getTerm());

    for (SimulatedNode node : absentNodes) {
      node.start();
      cluster.runFor(cluster.drawDelayMillis(11));
    }
    cluster.waitForConvergence();
    cluster.commitCommand();
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(node.storage.disk.contains(saved))
          .as("node %d has %s", node.getId(), saved)
          .isTrue();
    }
  }

  private void vouchForDisk(
      DiskImage disk, List<SimulatedNode> running, List<SimulatedNode> absent, long timeMillis) {
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.runFor(1000);
    cluster.acceptLostCommits();
    for (SimulatedNode node : running) {
      node.replaceDisk(node.getId() == 1 ? disk : new DiskImage());
      node.start();
      node.getRaft()
          .vouch(absent.stream().map(SimulatedNode::getId).toList(), timeMillis, VouchedLog.NONE);
    }
    cluster.waitForConvergence();
  }
}

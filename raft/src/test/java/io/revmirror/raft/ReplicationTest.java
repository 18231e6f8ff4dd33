package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.simulation.Cluster;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private final Cluster cluster = Cluster.createSettled(3, 1);

  @Test
  void followersLearnOfACommitWithoutWaitingForAHeartbeat() {
    for (int count = 0; count < 10; count++) {
      long index = cluster.commitCommand();
      cluster.runFor(3);
      assertThat(cluster.getDriver(2).getAppliedIndex()).isEqualTo(index);
    }
  }

  @Test
  void requestsArePipelinedUpToTheByteWindow() {
    cluster.getNetwork().holdPackets(packet -> packet.recipientId() == 3);
    commitCommands(100);
    int sentBytes =
        cluster.getNetwork().takeHeldPackets().stream()
            .filter(packet -> packet.message() instanceof AppendRequest)
            .flatMap(packet -> ((AppendRequest) packet.message()).entries().stream())
            .mapToInt(LogEntry::getSizeBytes)
            .sum();
    assertThat(sentBytes)
        .isBetween(
            Cluster.MAX_IN_FLIGHT_BYTES, Cluster.MAX_IN_FLIGHT_BYTES + Cluster.MAX_APPEND_BYTES);
  }

  @Test
  void laggingFollowerCatchesUpFromUncachedEntries() {
    cluster.getNode(3).crash();
    long index = commitCommands(200);
    cluster.getNode(3).start();
    cluster.waitForConvergence();
    assertThat(cluster.getDriver(3).getAppliedIndex()).isEqualTo(index);
  }

  @Test
  void laggingFollowerCatchesUpFromASnapshot() {
    cluster.getNode(3).crash();
    commitCommands(20);
    cluster.getDriver(1).compactLog(0);
    long index = commitCommands(20);
    cluster.getNode(3).start();
    cluster.waitForConvergence();
    assertThat(cluster.getDriver(3).getAppliedIndex()).isEqualTo(index);
  }

  private long commitCommands(int commandCount) {
    for (int count = 1; count < commandCount; count++) {
      cluster.getDriver(1).proposeCommand();
    }
    return cluster.commitCommand();
  }
}

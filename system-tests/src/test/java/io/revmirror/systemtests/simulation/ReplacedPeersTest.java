package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.server.NodeConfig;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulationLog;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Node 3 has lost its disk, both peers in its configuration have been replaced, and the log entries
 * that name their successors have been deleted.
 */
class ReplacedPeersTest {
  private static final long SEED = 1;
  private static final String CHUNK_EVENT = "chunk from store to store";
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final long REJOIN_NANOS = SECONDS.toNanos(30);

  /** Nodes keep compacted history for 10 s after they have served it. */
  private static final int HISTORY_DELETION_SECONDS = 12;

  private SimulatedFleet fleet;
  private NodeConfig outdatedConfig;

  @BeforeEach
  void replacePeersAndWipeDisk() throws IOException {
    fleet = new SimulatedFleet(SEED, 3, 0, MILLISECONDS.toNanos(1));
    outdatedConfig = fleet.createConfig(3);
    AdminClient admin =
        new DefaultAdminClient(
            fleet.getEndpoints(),
            new Machine("admin", fleet.scheduler, fleet.network).startProcess());
    for (int nodeId : List.of(4, 5)) {
      Member member = new Member(nodeId, fleet.addEmptyNode(nodeId), true);
      fleet.startNode(nodeId);
      waitForResult(admin.addMember(member, TIMEOUT));
    }
    for (int nodeId : List.of(1, 2)) {
      waitForResult(admin.removeMember(nodeId, TIMEOUT));
      fleet.getNodeMachine(nodeId).losePower();
    }
    fleet.startMirror(new Machine("app", fleet.scheduler, fleet.network));
    fleet.runInterval(2);
    // Only whole segments are deleted.
    byte[] value = new byte[fleet.createConfig(3).storage().segmentBytes()];
    fleet.runOnFirstMirror(
        mirror -> {
          for (int count = 0; count < 3; count++) {
            mirror.write(transaction -> transaction.put(new byte[] {1}, value));
          }
        });
    fleet.members.removeFirst().machine().killProcess();
    waitForResult(admin.compact(TIMEOUT));
    assertThat(waitForResult(admin.getStatus()).nodes())
        .extracting(NodeReport::id)
        .containsExactly(3, 4, 5);
    fleet.getNodeMachine(3).losePower();
    fleet.getNodeMachine(3).getDisk().wipeFiles();
    fleet.runInterval(HISTORY_DELETION_SECONDS);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void nodeWithTheClusterIdDownloadsASnapshotFromPeersThatDialIt() throws IOException {
    UUID clusterId = fleet.getNode(4).getService().join().getClusterId();
    fleet.startNode(outdatedConfig.withClusterId(clusterId));

    assertRejoinsWithSnapshot();
  }

  @Test
  void nodeWithoutTheClusterIdWaitsForTheCurrentMembers() throws IOException {
    fleet.startNode(outdatedConfig);
    assertThat(fleet.scheduler.runUntil(fleet.getNode(3).getService()::isDone, REJOIN_NANOS))
        .as("whether the node has adopted the cluster id of a node that dials it")
        .isFalse();

    fleet.getNodeMachine(3).killProcess();
    fleet.startNode(3);
    assertRejoinsWithSnapshot();
  }

  private void assertRejoinsWithSnapshot() {
    Map<String, Long> counters = SimulationLog.getCurrent().getCounters();
    assertThat(counters).doesNotContainKey(CHUNK_EVENT);
    assertThat(fleet.scheduler.runUntil(fleet.getNode(3)::isReady, REJOIN_NANOS)).isTrue();
    assertThat(counters).containsKey(CHUNK_EVENT);
  }

  private <T> T waitForResult(CompletableFuture<T> call) {
    assertThat(fleet.scheduler.runUntil(call::isDone, 2 * TIMEOUT.toNanos())).isTrue();
    return call.join();
  }
}

package io.revmirror.client.internal.cluster;

import static io.revmirror.client.internal.ScriptedCluster.CLUSTER_ID;
import static io.revmirror.client.internal.ScriptedCluster.RESTORED_CLUSTER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A restored cluster runs on hosts 1 and 2, and node 3 of the client's cluster answers. */
class RestoreDetectorTest {
  private static final Topology ORIGINAL_VOTERS = createTopology(1, 2, 3);
  private static final Topology REPLACED_VOTERS = createTopology(3, 4, 5);

  private final RestoreDetector detector = new RestoreDetector();
  private final Map<Endpoint, Welcome> answers = new HashMap<>();

  @Test
  void acceptsAClusterOnMostVoterEndpoints() {
    recordLeader(ORIGINAL_VOTERS, 1, 2, 3);

    assertThat(isReplaced(ORIGINAL_VOTERS)).isTrue();
  }

  @Test
  void rejectsFormerHostsIfTheAnsweringNodeMissedTheirRemoval() {
    recordLeader(REPLACED_VOTERS, 4, 5);

    assertThat(isReplaced(ORIGINAL_VOTERS)).isFalse();
  }

  @Test
  void rejectsFormerHostsIfTheClientMissedTheirRemoval() {
    recordLeader(ORIGINAL_VOTERS, 1, 2, 3);

    assertThat(isReplaced(REPLACED_VOTERS)).isFalse();
  }

  @Test
  void rejectsAClusterThatAnsweredBesideALeaderAndAMajority() {
    addAnswers(RESTORED_CLUSTER_ID, ORIGINAL_VOTERS, 1);
    recordLeader(ORIGINAL_VOTERS, 2, 3);

    assertThat(isReplaced(ORIGINAL_VOTERS)).isFalse();
  }

  @Test
  void acceptsAClusterThatAnsweredBesideAHalfOpenLeaderConnection() {
    addAnswers(RESTORED_CLUSTER_ID, ORIGINAL_VOTERS, 1);
    recordLeader(ORIGINAL_VOTERS, 3);

    assertThat(isReplaced(ORIGINAL_VOTERS)).isTrue();
  }

  private void recordLeader(Topology topology, int... nodeIds) {
    addAnswers(CLUSTER_ID, topology, nodeIds);
    detector.recordLeader(CLUSTER_ID, topology, answers.values());
  }

  private boolean isReplaced(Topology remainingNodeTopology) {
    answers.clear();
    addAnswers(RESTORED_CLUSTER_ID, ORIGINAL_VOTERS, 1, 2);
    addAnswers(CLUSTER_ID, remainingNodeTopology, 3);
    return detector.isReplacedBy(CLUSTER_ID, RESTORED_CLUSTER_ID, answers);
  }

  private void addAnswers(UUID clusterId, Topology topology, int... nodeIds) {
    for (int nodeId : nodeIds) {
      answers.put(createEndpoint(nodeId), new Welcome(clusterId, nodeId, topology));
    }
  }

  private static Topology createTopology(int... nodeIds) {
    return new Topology(
        1,
        0,
        IntStream.of(nodeIds).mapToObj(id -> new Member(id, createEndpoint(id), true)).toList());
  }

  private static Endpoint createEndpoint(int nodeId) {
    return new Endpoint("store" + nodeId, 7400);
  }
}

package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.StoreClient;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.admin.RecoveryReport;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.admin.RecoveryPlan;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** {@code recover} in a cluster of three voters, with node 4 as a replica. */
class ReplicaRecoveryTest extends RecoveryFixture {
  private final StoreClient client;

  ReplicaRecoveryTest() throws IOException {
    super(3);
    Machine machine = new Machine("replica", fleet.scheduler, fleet.network);
    waitForResult(admin.addMember(fleet.startReplica(4, machine), TIMEOUT));
    waitForResult(admin.waitUntilReady(TIMEOUT));
    client = connectClient();
    putValue(client, "first");
    fleet.runInterval(1);
  }

  @Test
  void replicaStaysAReplicaAndCompletesNoMajority() throws IOException {
    rebootOnly(List.of(3));

    RecoveryPlan plan = recoverFromNode3();

    assertThat(plan.sourceId()).isEqualTo(3);
    assertThat(plan.hasIntactMajority()).isFalse();
    assertThat(listRoles()).containsExactly(NodeRole.LEADER, NodeRole.REPLICA);
  }

  @Test
  void commitThatOnlyTheReplicaStillHasIsKept() throws IOException {
    fleet.getNodeMachine(3).losePower();
    fleet.scheduler.runFor(SECONDS.toNanos(2));
    putValue(client, "second");
    fleet.runInterval(1);
    rebootOnly(List.of(3));

    assertThat(recoverFromNode3().sourceId()).isEqualTo(4);

    assertThat(listRoles()).containsExactlyInAnyOrder(NodeRole.LEADER, NodeRole.FOLLOWER);
    assertThat(readValue(client)).hasValue("second");
  }

  @Test
  void absentReplicaIsRemovedAndCostsNoMajority() throws IOException {
    fleet.getNodeMachine(4).losePower();
    rebootOnly(List.of(1, 2));

    assertThat(recoverWithout(List.of(3, 4)).plan().hasIntactMajority()).isTrue();

    assertThat(listRoles()).containsExactlyInAnyOrder(NodeRole.LEADER, NodeRole.FOLLOWER);
  }

  @Test
  void unconfirmedEntryDoesNotMakeTheReplicaAVoter() throws IOException {
    waitForResult(admin.transferLeadership(3, TIMEOUT));
    putValue(client, "second");
    fleet.network.blockLinks(
        List.of(fleet.getNodeMachine(3)),
        List.of(fleet.getNodeMachine(1), fleet.getNodeMachine(2)),
        SECONDS.toNanos(1));
    var _ =
        client.transactAsync(
            transaction -> {
              transaction.put(ROWS, "key", "unconfirmed");
              return true;
            });
    fleet.scheduler.runForMillis(100);
    rebootOnly(List.of(1, 2));

    assertThatThrownBy(() -> recoverWithout(List.of(3)))
        .hasMessageContaining("replica 4 has the most current log and would become a voter");
    fleet.getNodeMachine(4).killProcess();
    assertThat(recoverWithout(List.of(3, 4)).plan().hasIntactMajority()).isTrue();
  }

  @Test
  void voterThatNeedsASnapshotGetsItFromThePromotedReplica() throws IOException {
    fleet.getNodeMachine(3).losePower();
    fleet.scheduler.runFor(SECONDS.toNanos(2));
    for (int index = 0; index < 10; index++) {
      putValue(client, "x".repeat(200_000));
    }
    var _ = admin.compact(Duration.ofSeconds(5));
    fleet.runInterval(10);
    putValue(client, "second");
    fleet.runInterval(1);
    rebootOnly(List.of(3));

    assertThat(recoverFromNode3().sourceId()).isEqualTo(4);

    assertThat(readValue(client)).hasValue("second");
  }

  /** The command starts before the replica has dialed the voters. */
  @Test
  void replicaThatNoVoterListsIsTheSource() throws IOException {
    startEmptyVoters();

    assertThat(recoverWithout(List.of()).plan().sourceId()).isEqualTo(4);

    assertThat(readValue(connectClient())).hasValue("first");
  }

  @Test
  void replicaThatWasAddedDuringAVotersAbsenceIsTheSource() throws IOException {
    fleet.getNodeMachine(3).killProcess();
    fleet.scheduler.runFor(SECONDS.toNanos(2));
    fleet.getNodeMachine(4).losePower();
    Machine machine = new Machine("replica5", fleet.scheduler, fleet.network);
    waitForResult(admin.addMember(fleet.startReplica(5, machine), TIMEOUT));
    putValue(client, "second");
    fleet.runInterval(1);
    List.of(1, 2).forEach(id -> fleet.getNodeMachine(id).losePower());
    fleet.startNode(3);

    assertThat(waitForResult(startRecovery(admin, List.of(1, 2, 4))).plan().sourceId())
        .isEqualTo(5);
  }

  @Test
  void sourceThatIsSlowToRestartIsAwaited() throws IOException {
    startEmptyVoters();
    List<Endpoint> endpoints = new ArrayList<>(fleet.getEndpoints());
    endpoints.add(fleet.getNode(4).getEndpoint());
    ((DefaultAdminClient) admin).setEndpoints(endpoints);
    fleet.runInterval(2);
    Machine replica = fleet.getNodeMachine(4);
    CompletableFuture<RecoveryReport> recovery = startRecovery(admin, List.of());
    waitForResult(fleet.getNode(4).getRestart());
    replica.killProcess();
    fleet.runInterval(5);
    fleet.startReplica(4, replica);

    assertThat(waitForResult(recovery).plan().sourceId()).isEqualTo(4);
  }

  private void startEmptyVoters() throws IOException {
    UUID clusterId = waitForResult(fleet.getNode(4).getStatus()).clusterId();
    for (int nodeId : nodeIds) {
      fleet.getNodeMachine(nodeId).killProcess();
      fleet.getNodeMachine(nodeId).getDisk().wipeFiles();
    }
    fleet.runInterval(1);
    for (int nodeId : nodeIds) {
      fleet.startNode(fleet.createConfig(nodeId).withClusterId(clusterId));
    }
  }

  private RecoveryPlan recoverFromNode3() {
    ((DefaultAdminClient) admin).setEndpoints(List.of(fleet.getEndpoints().getLast()));
    return recoverWithout(List.of(1, 2)).plan();
  }

  private List<NodeRole> listRoles() {
    return waitForResult(admin.getStatus()).nodes().stream().map(NodeReport::role).toList();
  }
}

package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.Lease;
import io.revmirror.server.StoreNode;
import io.revmirror.server.commit.LeaseManager.LeaseCaller;
import io.revmirror.server.commit.LeaseManager.LeaseStatus;
import io.revmirror.server.service.StoreService;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * Random runs rarely renew a lease in the short time in which a deposed leader has not stepped
 * down.
 */
class LeaseRenewalTest {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final LeaseCaller CALLER =
      new LeaseCaller(-2, Lease.UNRESTRICTED_SCOPE_ID, CommitAuthor.STORE, () -> {});
  private static final Lease LEASE =
      new Lease(1, /* nonce= */ 1, /* ttlSeconds= */ 60, CALLER.scopeId(), /* isEnding= */ false);

  @Test
  void isolatedNodeThatStillLeadsAcknowledgesNoRenewal() throws IOException {
    try (SimulatedFleet fleet = new SimulatedFleet(1, 3, 0, MILLISECONDS.toNanos(1))) {
      List<Integer> followerIds = fleet.getFollowerIds();
      int leaderId =
          List.of(1, 2, 3).stream().filter(id -> !followerIds.contains(id)).findAny().orElseThrow();
      StoreNode leader = fleet.getNode(leaderId);
      StoreService service = leader.getService().join();
      var grant = service.changeLeases(leases -> leases.grantLease(CALLER, LEASE));
      fleet.scheduler.runUntil(grant::isDone, TIMEOUT_NANOS);
      assertThat(renewLease(fleet, service))
          .isCompletedWithValueMatching(status -> LEASE.equals(status.lease()));

      List<Machine> followers = followerIds.stream().map(fleet::getNodeMachine).toList();
      fleet.network.blockLinks(List.of(fleet.getNodeMachine(leaderId)), followers, TIMEOUT_NANOS);
      assertThat(leader.isLeader()).isTrue();
      assertThat(renewLease(fleet, service)).isCompletedExceptionally();
    }
  }

  private static CompletableFuture<LeaseStatus> renewLease(
      SimulatedFleet fleet, StoreService service) {
    CompletableFuture<LeaseStatus> renewal =
        service.callLeases(leases -> leases.renewLease(LEASE.id(), CALLER.scopeId()));
    fleet.scheduler.runUntil(renewal::isDone, TIMEOUT_NANOS);
    return renewal;
  }
}

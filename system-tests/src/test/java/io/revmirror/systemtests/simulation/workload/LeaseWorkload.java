package io.revmirror.systemtests.simulation.workload;

import io.revmirror.client.internal.Futures;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.Lease;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.server.commit.LeaseManager.LeaseCaller;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitException;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.LeaseHistory;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulationLog;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Grants and renews leases from inside the store processes, as the etcd API does on the leader.
 * Every node gets these requests, so a deposed leader does too.
 */
final class LeaseWorkload {
  private static final LeaseCaller CALLER =
      new LeaseCaller(-2, Lease.UNRESTRICTED_SCOPE_ID, CommitAuthor.STORE, () -> {});

  /** The latest leases are renewed, even after their end. */
  private static final int RENEWED_LEASE_COUNT = 6;

  private final Scheduler scheduler;
  private final List<LeaseHistory> leases;
  private final BooleanSupplier isStopped;
  private long lastLeaseId;

  LeaseWorkload(Scheduler scheduler, ClientHistory history, BooleanSupplier isStopped) {
    this.scheduler = scheduler;
    this.isStopped = isStopped;
    leases = history.leases;
  }

  /** Sends requests to {@code service} until the workload stops, and observes its leases. */
  void scheduleRequests(EventLoop loop, StoreService service) {
    loop.schedule(
        scheduler.drawNanos(10, 100),
        () -> {
          recordEndedLeases(service);
          if (!isStopped.getAsBoolean()) {
            startRandomRequests(service);
          }
          scheduleRequests(loop, service);
        });
  }

  private void startRandomRequests(StoreService service) {
    if (scheduler.drawBoolean(0.05)) {
      startGrant(service);
    }
    for (int index = Math.max(0, leases.size() - RENEWED_LEASE_COUNT);
        index < leases.size();
        index++) {
      if (scheduler.drawBoolean(0.04)) {
        startRenewal(service, leases.get(index));
      }
    }
  }

  private void startGrant(StoreService service) {
    Lease lease =
        new Lease(
            ++lastLeaseId,
            scheduler.getRandom().nextLong(),
            scheduler.getRandom().nextLong(2, 4),
            CALLER.scopeId(),
            /* isEnding= */ false);
    long startNanos = scheduler.getNowNanos();
    addSuccessCallback(
        service.changeLeases(manager -> manager.grantLease(CALLER, lease)),
        revision -> {
          // A lease that is added after the final progress check might have no recorded end.
          if (!isStopped.getAsBoolean()) {
            SimulationLog.recordEvent("lease grant", lease);
            leases.add(new LeaseHistory(lease.id(), lease.ttlSeconds(), revision, startNanos));
          }
        });
  }

  private void startRenewal(StoreService service, LeaseHistory lease) {
    long startNanos = scheduler.getNowNanos();
    addSuccessCallback(
        service.callLeases(manager -> manager.renewLease(lease.leaseId, CALLER.scopeId())),
        status -> {
          SimulationLog.recordEvent(
              status.lease() == null ? "lease not found" : "lease renewal", lease.leaseId);
          if (status.lease() != null) {
            lease.renewalStartNanos.add(startNanos);
          }
        });
  }

  private void recordEndedLeases(StoreService service) {
    for (LeaseHistory lease : leases) {
      if (lease.endNanos == null
          && service.hasCaughtUp()
          && service.getFeed().getRevision() >= lease.grantRevision
          && service.getLeases().findLease(lease.leaseId) == null) {
        SimulationLog.recordEvent("lease end", lease.leaseId);
        lease.endNanos = scheduler.getNowNanos();
      }
    }
  }

  private static <T> void addSuccessCallback(CompletableFuture<T> future, Consumer<T> callback) {
    Futures.addCallback(
        future,
        (result, failure) -> {
          if (failure == null) {
            callback.accept(result);
          } else {
            SimulationLog.recordEvent(
                "lease failure " + ((CommitException) failure).getCode(), failure.getMessage());
          }
        });
  }
}

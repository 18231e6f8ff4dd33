package io.revmirror.systemtests.simulation.invariants;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.LeaseHistory;
import io.revmirror.systemtests.simulation.model.StoreModel;
import java.util.Collections;

/** No lease ends before its TTL after the start of its last acknowledged grant or renewal. */
final class P16Lease extends Invariant {
  @Override
  void checkHistory(ClientHistory history, StoreModel model) {
    for (LeaseHistory lease : history.leases) {
      long renewalNanos = Collections.max(lease.renewalStartNanos);
      if (lease.endNanos - renewalNanos < SECONDS.toNanos(lease.ttlSeconds)) {
        throw createViolation(
            "lease %d with a TTL of %d s was renewed at %d ns, but had ended at %d ns"
                .formatted(lease.leaseId, lease.ttlSeconds, renewalNanos, lease.endNanos));
      }
    }
  }
}

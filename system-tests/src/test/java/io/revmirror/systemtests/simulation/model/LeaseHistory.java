package io.revmirror.systemtests.simulation.model;

import java.util.ArrayList;
import java.util.List;

/** What the holders of one lease have observed since its grant was acknowledged. */
public final class LeaseHistory {
  public final long leaseId;
  public final long ttlSeconds;
  public final long grantRevision;

  /** The start time of the grant and of each acknowledged renewal. */
  public final List<Long> renewalStartNanos = new ArrayList<>();

  /** When a node was first seen to have applied the end of the lease, or null. */
  public Long endNanos;

  public LeaseHistory(long leaseId, long ttlSeconds, long grantRevision, long grantStartNanos) {
    this.leaseId = leaseId;
    this.ttlSeconds = ttlSeconds;
    this.grantRevision = grantRevision;
    renewalStartNanos.add(grantStartNanos);
  }
}

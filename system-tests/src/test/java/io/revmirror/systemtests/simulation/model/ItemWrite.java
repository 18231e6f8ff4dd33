package io.revmirror.systemtests.simulation.model;

/** A write or a guard of a transaction. */
public sealed interface ItemWrite {
  record Put(String key, Item item) implements ItemWrite {}

  record Delete(String key) implements ItemWrite {}

  record Increment(String key, long delta) implements ItemWrite {}

  /** Holds before the writes. A {@code modRevision} of 0 requires an absent row. */
  record RevisionGuard(String key, long modRevision) implements ItemWrite {}

  /** Holds after the writes. */
  record QuotaGuard(String owner, long maxCount) implements ItemWrite {}
}

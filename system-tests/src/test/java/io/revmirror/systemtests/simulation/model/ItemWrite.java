package io.revmirror.systemtests.simulation.model;

/** A write or a guard of a transaction. */
public sealed interface ItemWrite {
  record Put(String key, Item item) implements ItemWrite {}

  record Delete(String key) implements ItemWrite {}

  record Increment(String key, long delta) implements ItemWrite {}

  record CounterPatch(String key, long counter) implements ItemWrite {}

  /**
   * Adds or removes {@code tag}, under a guard that the row has a padding, and that it is empty.
   */
  record TagUpdate(String key, Item.Tag tag, boolean isAddition) implements ItemWrite {}

  /** Holds before the writes. A {@code modRevision} of 0 requires an absent row. */
  record RevisionGuard(String key, long modRevision) implements ItemWrite {}

  /** Holds after the writes. */
  record QuotaGuard(String owner, long maxCount) implements ItemWrite {}
}

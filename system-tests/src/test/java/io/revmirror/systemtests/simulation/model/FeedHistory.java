package io.revmirror.systemtests.simulation.model;

import java.util.List;

/**
 * What a feed consumer has stored since {@code startRevision}, across its restarts.
 *
 * @param keyspaces empty for the whole store
 */
public record FeedHistory(
    String keyPrefix,
    List<String> keyspaces,
    boolean includesPreviousRows,
    long startRevision,
    List<Entry> entries) {

  /** A stored position: that of a commit, or without {@code changes}, that after an empty poll. */
  public record Entry(long revision, List<Change> changes) {}

  /** The change of a raw key. A row is null if it is absent, not requested, or not an item. */
  public record Change(String rawKey, RowImage previousRow, RowImage row) {}

  /** Returns whether the consumer has subscribed to {@code rawKey}. */
  public boolean containsKey(String rawKey) {
    return rawKey.startsWith(keyPrefix)
        && (keyspaces.isEmpty() || keyspaces.stream().anyMatch(rawKey::startsWith));
  }
}

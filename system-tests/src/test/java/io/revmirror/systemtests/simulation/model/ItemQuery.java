package io.revmirror.systemtests.simulation.model;

/** One read. Its result is a list of {@link RowImage}, or a {@code Long} for a count. */
public sealed interface ItemQuery {
  record Get(String key) implements ItemQuery {}

  record Scan(String keyPrefix, boolean reverse, int limit) implements ItemQuery {}

  record Find(ItemIndex index, String value, boolean reverse, int limit) implements ItemQuery {}

  record Count(ItemIndex index, String value) implements ItemQuery {}
}

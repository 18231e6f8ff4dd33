package io.revmirror.systemtests.simulation.model;

import java.util.Locale;
import java.util.stream.Stream;

/** The indexes that the workload creates and drops. */
public enum ItemIndex {
  /** By owner, then by a year that may be missing. */
  OWNER,
  /** By the name and then the weight of each element of an array. */
  TAGS,
  /** Unique, and on a path through an array. */
  SERIAL;

  private static final int NULL_RANK = Integer.MAX_VALUE;

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the second field of each entry of {@code item} whose first field is {@code value}. */
  Stream<Integer> getRanks(Item item, String value) {
    return switch (this) {
      case OWNER -> value.equals(item.owner()) ? Stream.of(toRank(item.year())) : Stream.empty();
      case TAGS ->
          item.tags().stream()
              .filter(tag -> value.equals(tag.name()))
              .map(tag -> toRank(tag.weight()))
              .distinct();
      case SERIAL -> value.equals(item.serial()) ? Stream.of(NULL_RANK) : Stream.empty();
    };
  }

  private static int toRank(Integer secondField) {
    return secondField == null ? NULL_RANK : secondField;
  }
}

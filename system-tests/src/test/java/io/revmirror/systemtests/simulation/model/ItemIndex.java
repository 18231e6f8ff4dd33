package io.revmirror.systemtests.simulation.model;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The indexes that the workload creates and drops. Each is named after its JSON member. */
public enum ItemIndex {
  OWNER,
  /** Multi-valued. */
  TAGS,
  /** Unique. */
  SERIAL;

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  List<String> getValues(Item item) {
    return switch (this) {
      case OWNER -> Stream.ofNullable(item.owner()).toList();
      case TAGS -> item.tags();
      case SERIAL -> Stream.ofNullable(item.serial()).toList();
    };
  }
}

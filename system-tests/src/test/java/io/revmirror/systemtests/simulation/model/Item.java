package io.revmirror.systemtests.simulation.model;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The value of a row.
 *
 * @param owner null for a row that an increment created, which has a counter only
 */
public record Item(
    String owner, List<String> tags, String serial, int paddingLength, long counter) {
  static final Item EMPTY = new Item(null, List.of(), null, 0, 0);

  public String toJson() {
    if (owner == null) {
      return "{\"counter\":" + counter + "}";
    }
    String tagList = tags.stream().map(tag -> '"' + tag + '"').collect(Collectors.joining(","));
    return "{\"owner\":\""
        + owner
        + "\",\"tags\":["
        + tagList
        + "],\"serial\":\""
        + serial
        + "\",\"padding\":\""
        + "x".repeat(paddingLength)
        + "\",\"counter\":"
        + counter
        + "}";
  }

  Item addToCounter(long delta) {
    return new Item(owner, tags, serial, paddingLength, counter + delta);
  }
}

package io.revmirror.systemtests.simulation.model;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;

/**
 * The value of a row, as an application holds it.
 *
 * @param owner null for a row that an increment or a patch created, which has a counter only
 * @param year null if the member is missing
 */
public record Item(
    String owner, Integer year, List<Tag> tags, String serial, int paddingLength, long counter) {
  public static final String KEY_PREFIX = "items/";

  static final Item EMPTY = new Item(null, null, List.of(), null, 0, 0);

  /** An array element. Either member may be null. */
  public record Tag(String name, Integer weight) {}

  public String toJson() {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    if (owner != null) {
      json.put("owner", owner);
      if (year != null) {
        json.put("year", year);
      }
      ArrayNode tagArray = json.putArray("tags");
      tags.forEach(tag -> tagArray.addObject().put("name", tag.name()).put("weight", tag.weight()));
      json.putArray("parts").addObject().put("serial", serial);
      json.put("padding", "x".repeat(paddingLength));
    }
    return json.put("counter", counter).toString();
  }

  Item updateTags(Tag tag, boolean isAddition) {
    List<Tag> updated = new ArrayList<>(tags);
    if (!isAddition) {
      updated.removeIf(tag::equals);
    } else if (!tags.contains(tag)) {
      updated.add(tag);
    }
    return new Item(owner, year, updated, serial, paddingLength, counter);
  }

  Item addToCounter(long delta) {
    return new Item(owner, year, tags, serial, paddingLength, counter + delta);
  }
}

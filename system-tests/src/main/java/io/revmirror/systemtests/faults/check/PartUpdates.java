package io.revmirror.systemtests.faults.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The model of {@code addToSet} and {@code removeFromSet} on the array {@code parts}, which every
 * item has. A null value stands for an absent row.
 */
final class PartUpdates {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private PartUpdates() {}

  static String addPart(@Nullable String value, String partJson) {
    JsonNode item = parseJson(value == null ? "{}" : value);
    ArrayNode parts = item.withArray("/parts");
    JsonNode part = parseJson(partJson);
    if (parts.valueStream().noneMatch(element -> isSamePart(element, part))) {
      parts.add(part);
    }
    return item.toString();
  }

  static @Nullable String removePart(@Nullable String value, String partJson) {
    if (value == null) {
      return null;
    }
    JsonNode item = parseJson(value);
    ArrayNode parts = item.withArray("/parts");
    JsonNode part = parseJson(partJson);
    if (parts.valueStream().noneMatch(element -> isSamePart(element, part))) {
      return value;
    }
    parts.removeIf(element -> isSamePart(element, part));
    return item.toString();
  }

  /** A missing member equals null. A part has no nested objects. */
  private static boolean isSamePart(JsonNode first, JsonNode second) {
    return first
        .<ObjectNode>deepCopy()
        .removeNulls()
        .equals(second.<ObjectNode>deepCopy().removeNulls());
  }

  private static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}

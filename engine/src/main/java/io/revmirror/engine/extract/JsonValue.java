package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import java.util.List;

/**
 * The parts of a JSON value that some index may read. Scalars stay undecoded, so that a member of
 * one index can never make the value unreadable for another.
 */
final class JsonValue {
  /** A null or missing value. */
  static final JsonValue NULL = new JsonValue("", JsonToken.VALUE_NULL, 0, List.of());

  /** The member name in the parent object; otherwise empty. */
  final String name;

  /** The first token of the value. */
  final JsonToken token;

  /** For a string or an integer, the offset of its first byte in the document. */
  final int offset;

  /** The elements of an array, or the retained members of an object. */
  final List<JsonValue> children;

  JsonValue(String name, JsonToken token, int offset, List<JsonValue> children) {
    this.name = name;
    this.token = token;
    this.offset = offset;
    this.children = children;
  }

  boolean isArray() {
    return token == JsonToken.START_ARRAY;
  }

  /** Returns whether {@code path} continues in every element: its next segment is no number. */
  boolean isTraversedBy(JsonPointer path) {
    return isArray() && !path.matches() && !path.mayMatchElement();
  }

  /** Returns the member or element that the first segment of {@code path} selects. */
  JsonValue getChild(JsonPointer path) {
    if (isArray()) {
      int index = path.getMatchingIndex();
      return index >= 0 && index < children.size() ? children.get(index) : NULL;
    }
    for (JsonValue member : children) {
      if (path.matchesProperty(member.name)) {
        return member;
      }
    }
    return NULL;
  }
}

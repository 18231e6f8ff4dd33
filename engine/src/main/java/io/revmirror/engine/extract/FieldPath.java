package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.engine.model.IndexField;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A JSON field of an index with the part of its pointer that is still to be followed.
 *
 * @param fieldIndex the index of {@code field} among the fields of its specification
 */
record FieldPath(int fieldIndex, IndexField.Json field, JsonPointer remaining) {
  FieldPath skipSegment() {
    return new FieldPath(fieldIndex, field, remaining.tail());
  }

  /**
   * Returns the sorted, distinct encodings of the non-null values at this path in {@code value}.
   */
  List<byte[]> readValues(byte[] document, JsonValue value, IndexRules rules) {
    List<byte[]> encodings = new ArrayList<>(1);
    collectValues(document, value, remaining, rules, encodings);
    return KeyProduct.sortDistinct(encodings);
  }

  /** Returns whether the value at this path is an array, or the path continues in one. */
  boolean selectsElements(JsonValue root) {
    return findValue(root).isArray() || findTraversedArray(root) != null;
  }

  /** See {@link FieldEncoder#requireExpiryTime}. The path must select no elements. */
  void requireExpiryTime(byte[] document, JsonValue root) {
    FieldEncoder.requireExpiryTime(document, findValue(root), field);
  }

  private JsonValue findValue(JsonValue root) {
    JsonValue value = root;
    for (JsonPointer path = remaining; !path.matches(); path = path.tail()) {
      value = value.getChild(path);
    }
    return value;
  }

  /** Returns the outermost array whose every element this path continues in, or null. */
  @Nullable JsonValue findTraversedArray(JsonValue root) {
    JsonValue value = root;
    for (JsonPointer path = remaining; !path.matches(); path = path.tail()) {
      if (value.isTraversedBy(path)) {
        return value;
      }
      value = value.getChild(path);
    }
    return null;
  }

  private void collectValues(
      byte[] document,
      JsonValue value,
      JsonPointer path,
      IndexRules rules,
      List<byte[]> encodings) {
    if (path.matches()) {
      if (value.isArray()) {
        value.children.forEach(element -> collectScalar(document, element, encodings));
      } else {
        collectScalar(document, value, encodings);
      }
    } else if (rules != IndexRules.LEGACY && value.isTraversedBy(path)) {
      value.children.forEach(element -> collectValues(document, element, path, rules, encodings));
    } else if (value.token.isStructStart()) {
      collectValues(document, value.getChild(path), path.tail(), rules, encodings);
    } else if (rules != IndexRules.LEGACY && value.token != JsonToken.VALUE_NULL) {
      String pointer = field.pointer();
      String parent = pointer.substring(0, pointer.length() - path.toString().length());
      throw StrictJson.createTypeError(
          parent.isEmpty() ? "the value" : parent, value.token, "object or array for " + pointer);
    }
  }

  private void collectScalar(byte[] document, JsonValue value, List<byte[]> encodings) {
    if (value.token != JsonToken.VALUE_NULL) {
      encodings.add(FieldEncoder.encodeScalar(document, value, field));
    }
  }
}

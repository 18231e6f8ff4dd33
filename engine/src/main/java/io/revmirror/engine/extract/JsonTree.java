package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A mutable JSON value, which {@link JsonEquality} compares. Encoding keeps the order of members,
 * every scalar's bytes and each {@link ImpliedMarker}, but no other spaces.
 */
sealed interface JsonTree {
  /** {@code requiredNames} are the names of the members that are neither null nor implied. */
  record JsonObject(Map<String, JsonTree> members, Set<String> requiredNames) implements JsonTree {
    JsonObject() {
      this(new LinkedHashMap<>(), new LinkedHashSet<>());
    }

    void putMember(String name, JsonTree value, boolean isImplied) {
      members.put(name, value);
      if (isImplied || value.getToken() == JsonToken.VALUE_NULL) {
        requiredNames.remove(name);
      } else {
        requiredNames.add(name);
      }
    }

    void removeMember(String name) {
      members.remove(name);
      requiredNames.remove(name);
    }
  }

  record JsonArray(List<JsonTree> elements) implements JsonTree {}

  /** The value at [start, end) of {@code document}. */
  record Scalar(JsonToken token, String canonicalText, byte[] document, int start, int end)
      implements JsonTree {
    @Override
    public boolean equals(Object other) {
      return other instanceof Scalar scalar
          && (token == JsonToken.VALUE_STRING) == (scalar.token == JsonToken.VALUE_STRING)
          && canonicalText.equals(scalar.canonicalText);
    }

    @Override
    public int hashCode() {
      return canonicalText.hashCode();
    }
  }

  static JsonTree parseDocument(byte[] document) {
    return StrictJson.parseDocument(document, parser -> readValue(parser, document));
  }

  /** Returns the first token of this value. */
  default JsonToken getToken() {
    return switch (this) {
      case JsonObject _ -> JsonToken.START_OBJECT;
      case JsonArray _ -> JsonToken.START_ARRAY;
      case Scalar scalar -> scalar.token();
    };
  }

  default byte[] encodeDocument() {
    ByteWriter writer = new ByteWriter();
    writeValue(this, writer, 1);
    return writer.toByteArray();
  }

  private static JsonTree readValue(JsonParser parser, byte[] document) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      JsonObject object = new JsonObject();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        boolean isImplied = ImpliedMarker.isMarked(document, StrictJson.getTokenOffset(parser));
        object.putMember(name, readValue(parser, document), isImplied);
      }
      return object;
    }
    if (token == JsonToken.START_ARRAY) {
      List<JsonTree> elements = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(readValue(parser, document));
      }
      return new JsonArray(elements);
    }
    int start = StrictJson.getTokenOffset(parser);
    String text = parser.getText();
    int end =
        token == JsonToken.VALUE_STRING
            ? (int) parser.currentLocation().getByteOffset()
            : start + text.length();
    return new Scalar(
        token,
        token.isNumeric() ? formatNumber(parser.getDecimalValue()) : text,
        document,
        start,
        end);
  }

  /** {@link BigDecimal#stripTrailingZeros} would take quadratic time. */
  private static String formatNumber(BigDecimal number) {
    String digits = number.unscaledValue().toString();
    int length = digits.length();
    while (length > 0 && digits.charAt(length - 1) == '0') {
      length--;
    }
    long exponent = (long) digits.length() - length - number.scale();
    return length == 0 ? "0" : digits.substring(0, length) + "e" + exponent;
  }

  private static void writeValue(JsonTree value, ByteWriter writer, int depth) {
    if (depth > Limits.MAX_JSON_DEPTH && !(value instanceof Scalar)) {
      throw new InvalidValueException(
          "the result exceeds the nesting limit of " + Limits.MAX_JSON_DEPTH);
    }
    int startSize = writer.getSize();
    switch (value) {
      case JsonObject(Map<String, JsonTree> members, Set<String> requiredNames) -> {
        writer.writeByte('{');
        members.forEach(
            (name, member) -> {
              writeSeparator(writer, startSize);
              writer.writeByte('"').writeRaw(JsonStringEncoder.getInstance().quoteAsUTF8(name));
              writer.writeByte('"');
              if (!requiredNames.contains(name) && member.getToken() != JsonToken.VALUE_NULL) {
                writer.writeRaw(Keys.fromString(ImpliedMarker.TEXT));
              }
              writeValue(member, writer.writeByte(':'), depth + 1);
            });
        writer.writeByte('}');
      }
      case JsonArray(List<JsonTree> elements) -> {
        writer.writeByte('[');
        for (JsonTree element : elements) {
          writeSeparator(writer, startSize);
          writeValue(element, writer, depth + 1);
        }
        writer.writeByte(']');
      }
      case Scalar scalar ->
          writer.writeRaw(scalar.document(), scalar.start(), scalar.end() - scalar.start());
    }
  }

  /** Writes a comma, unless the container at {@code containerOffset} is still empty. */
  private static void writeSeparator(ByteWriter writer, int containerOffset) {
    if (writer.getSize() > containerOffset + 1) {
      writer.writeByte(',');
    }
  }
}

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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A mutable JSON value, which {@link JsonEquality} compares. Encoding keeps the order of members,
 * every scalar's bytes and each valid {@link ImpliedMarker}, but no other spaces.
 */
sealed interface JsonTree {
  /**
   * An object.
   *
   * @param requiredNames the names of the members that are neither null nor implied
   * @param markers the valid markers, by member name
   */
  record JsonObject(
      Map<String, JsonTree> members, Set<String> requiredNames, Map<String, ImpliedMarker> markers)
      implements JsonTree {
    JsonObject() {
      this(new LinkedHashMap<>(), new LinkedHashSet<>(), new HashMap<>());
    }

    JsonTree getMember(String name) {
      return members.getOrDefault(name, Scalar.NULL);
    }

    boolean isImplied(String name) {
      return markers.get(name) == ImpliedMarker.DEFAULT_VALUE;
    }

    boolean isTypeId(String name) {
      return markers.get(name) == ImpliedMarker.TYPE_ID;
    }

    void putMember(String name, JsonTree value, @Nullable ImpliedMarker marker) {
      members.put(name, value);
      markers.compute(name, (_, _) -> marker);
      if (marker == ImpliedMarker.DEFAULT_VALUE || value.getToken() == JsonToken.VALUE_NULL) {
        requiredNames.remove(name);
      } else {
        requiredNames.add(name);
      }
    }

    void removeMember(String name) {
      members.remove(name);
      requiredNames.remove(name);
      markers.remove(name);
    }

    /** Unmarks the members at any depth, because another subtype can have other defaults. */
    void removeMarkers() {
      forEachObject(
          object ->
              List.copyOf(object.markers.keySet())
                  .forEach(name -> object.putMember(name, object.getMember(name), null)));
    }
  }

  record JsonArray(List<JsonTree> elements) implements JsonTree {}

  /** The value at [start, end) of {@code document}. */
  record Scalar(JsonToken token, String canonicalText, byte[] document, int start, int end)
      implements JsonTree {
    static final Scalar NULL =
        new Scalar(JsonToken.VALUE_NULL, "null", Keys.fromString("null"), 0, "null".length());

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

  /** Passes {@code action} each object in this value, before its members. */
  default void forEachObject(Consumer<JsonObject> action) {
    if (this instanceof JsonObject object) {
      action.accept(object);
      object.members().values().forEach(member -> member.forEachObject(action));
    } else if (this instanceof JsonArray(List<JsonTree> elements)) {
      elements.forEach(element -> element.forEachObject(action));
    }
  }

  default byte[] encodeDocument() {
    return encodeValue(this, 1);
  }

  private static byte[] encodeValue(JsonTree value, int depth) {
    ByteWriter writer = new ByteWriter();
    writeValue(value, writer, depth);
    return writer.toByteArray();
  }

  private static JsonTree readValue(JsonParser parser, byte[] document) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      return readObject(parser, document);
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

  private static JsonObject readObject(JsonParser parser, byte[] document) throws IOException {
    JsonObject object = new JsonObject();
    boolean hasEditedTypeId = false;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      int start = StrictJson.getTokenOffset(parser);
      JsonTree member = readValue(parser, document);
      ImpliedMarker marker = ImpliedMarker.findMarker(document, start);
      if (marker != null) {
        int end =
            member instanceof Scalar scalar ? scalar.end() : StrictJson.getTokenOffset(parser) + 1;
        if (!marker.isValid(document, start, end)) {
          hasEditedTypeId |= marker == ImpliedMarker.TYPE_ID;
          marker = null;
        }
      }
      object.putMember(name, member, marker);
    }
    if (hasEditedTypeId) {
      object.removeMarkers();
    }
    return object;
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
      case JsonObject(Map<String, JsonTree> members, _, Map<String, ImpliedMarker> markers) -> {
        writer.writeByte('{');
        members.forEach(
            (name, member) -> {
              writeSeparator(writer, startSize);
              writer.writeByte('"').writeRaw(JsonStringEncoder.getInstance().quoteAsUTF8(name));
              writer.writeByte('"');
              ImpliedMarker marker = markers.get(name);
              if (marker == null) {
                writeValue(member, writer.writeByte(':'), depth + 1);
              } else {
                byte[] json = encodeValue(member, depth + 1);
                writer.writeRaw(Keys.fromString(marker.formatMarker(json, 0, json.length)));
                writer.writeByte(':').writeRaw(json);
              }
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

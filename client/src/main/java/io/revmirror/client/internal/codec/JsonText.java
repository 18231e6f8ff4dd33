package io.revmirror.client.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.client.internal.codec.JsonTree.ArrayTree;
import io.revmirror.client.internal.codec.JsonTree.ObjectTree;
import io.revmirror.client.internal.codec.JsonTree.Scalar;
import io.revmirror.engine.extract.ImpliedMarker;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses and writes {@link JsonTree}s with the library's own parser, not the application's. */
final class JsonText {
  private static final JsonFactory FACTORY = new JsonFactory();

  private JsonText() {}

  static JsonTree parseTree(byte[] json) throws IOException {
    return parseTree(json, Map.of());
  }

  /**
   * Parses the output of a mapper. The elements of unordered sets are sorted, so that equal sets
   * give equal trees.
   *
   * @param sources the Java value of each object and array, by JSON Pointer
   */
  static JsonTree parseTree(byte[] json, Map<String, Object> sources) throws IOException {
    try (JsonParser parser = FACTORY.createParser(json)) {
      parser.nextToken();
      return readValue(parser, json, sources);
    }
  }

  static byte[] writeTree(JsonTree tree) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator generator = FACTORY.createGenerator(output)) {
      writeValue(tree, generator);
    }
    return output.toByteArray();
  }

  private static JsonTree readValue(JsonParser parser, byte[] json, Map<String, Object> sources)
      throws IOException {
    JsonToken token = parser.currentToken();
    if (!token.isStructStart()) {
      return new Scalar(parser.getText(), token == JsonToken.VALUE_STRING);
    }
    Object source =
        sources.isEmpty()
            ? null
            : sources.get(parser.getParsingContext().pathAsPointer().toString());
    if (token == JsonToken.START_OBJECT) {
      return readObject(parser, json, sources, source);
    }
    List<JsonTree> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(readValue(parser, json, sources));
    }
    boolean isUnordered = source instanceof Set && !(source instanceof SequencedSet);
    return new ArrayTree(isUnordered ? sortElements(elements) : elements);
  }

  private static JsonTree readObject(
      JsonParser parser, byte[] json, Map<String, Object> sources, @Nullable Object source)
      throws IOException {
    Map<String, JsonTree> members = new LinkedHashMap<>();
    Map<String, ImpliedMarker> markers = new HashMap<>();
    Object unwrapped = source;
    if (source instanceof TypeIdSource(String name, Object value)) {
      markers.put(name, ImpliedMarker.TYPE_ID);
      unwrapped = value;
    }
    boolean hasEditedTypeId = false;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      int start = (int) parser.currentTokenLocation().getByteOffset();
      JsonTree member = readValue(parser, json, sources);
      ImpliedMarker marker = ImpliedMarker.findMarker(json, start);
      if (marker != null) {
        int end =
            member instanceof Scalar scalar && !scalar.isString()
                ? start + scalar.text().length()
                : (int) parser.currentLocation().getByteOffset();
        if (marker.isValid(json, start, end)) {
          markers.put(name, marker);
        } else {
          hasEditedTypeId |= marker == ImpliedMarker.TYPE_ID;
        }
      }
      // A mapper writes a type id twice if the class also has a getter of that name.
      JsonTree duplicate = members.put(name, member);
      if (duplicate != null && !duplicate.equals(member)) {
        throw new IOException("Duplicate field '%s' with different values".formatted(name));
      }
    }
    JsonTree object =
        new ObjectTree(members, unwrapped == null ? Object.class : unwrapped.getClass(), markers);
    return hasEditedTypeId ? object.removeMarkers() : object;
  }

  private static List<JsonTree> sortElements(List<JsonTree> elements) throws IOException {
    List<Map.Entry<byte[], JsonTree>> entries = new ArrayList<>();
    for (JsonTree element : elements) {
      entries.add(Map.entry(writeTree(element), element));
    }
    entries.sort(Map.Entry.comparingByKey(Arrays::compareUnsigned));
    return entries.stream().map(Map.Entry::getValue).toList();
  }

  private static void writeValue(JsonTree tree, JsonGenerator generator) throws IOException {
    switch (tree) {
      case Scalar scalar when scalar.isString() -> generator.writeString(scalar.text());
      case Scalar scalar -> generator.writeRawValue(scalar.text());
      case ArrayTree array -> {
        generator.writeStartArray();
        for (JsonTree element : array.elements()) {
          writeValue(element, generator);
        }
        generator.writeEndArray();
      }
      case ObjectTree object -> {
        generator.writeStartObject();
        for (Map.Entry<String, JsonTree> member : object.members().entrySet()) {
          generator.writeFieldName(member.getKey());
          ImpliedMarker marker = object.markers().get(member.getKey());
          if (marker == null || (marker == ImpliedMarker.TYPE_ID && !object.hasImpliedMember())) {
            writeValue(member.getValue(), generator);
          } else {
            byte[] json =
                member.getValue() instanceof Scalar scalar && !scalar.isString()
                    ? scalar.text().getBytes(UTF_8)
                    : writeTree(member.getValue());
            generator.writeRaw(marker.formatMarker(json, 0, json.length));
            generator.writeRawValue(new String(json, UTF_8));
          }
        }
        generator.writeEndObject();
      }
    }
  }
}

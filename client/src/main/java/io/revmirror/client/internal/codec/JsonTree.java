package io.revmirror.client.internal.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A JSON value that keeps the order of members and the exact text of numbers. */
sealed interface JsonTree {

  /** Reads the value that starts at the current token of {@code parser}. */
  static JsonTree readFrom(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      Map<String, JsonTree> members = new LinkedHashMap<>();
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        members.put(name, readFrom(parser));
      }
      return new ObjectTree(members);
    }
    if (token == JsonToken.START_ARRAY) {
      List<JsonTree> elements = new ArrayList<>();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        elements.add(readFrom(parser));
      }
      return new ArrayTree(elements);
    }
    return new Scalar(parser.getText(), token == JsonToken.VALUE_STRING);
  }

  void writeTo(JsonGenerator generator) throws IOException;

  record Scalar(String text, boolean isString) implements JsonTree {
    @Override
    public void writeTo(JsonGenerator generator) throws IOException {
      if (isString) {
        generator.writeString(text);
      } else {
        generator.writeRawValue(text);
      }
    }
  }

  record ArrayTree(List<JsonTree> elements) implements JsonTree {
    @Override
    public void writeTo(JsonGenerator generator) throws IOException {
      generator.writeStartArray();
      for (JsonTree element : elements) {
        element.writeTo(generator);
      }
      generator.writeEndArray();
    }
  }

  record ObjectTree(Map<String, JsonTree> members) implements JsonTree {
    @Override
    public void writeTo(JsonGenerator generator) throws IOException {
      generator.writeStartObject();
      for (Map.Entry<String, JsonTree> member : members.entrySet()) {
        generator.writeFieldName(member.getKey());
        member.getValue().writeTo(generator);
      }
      generator.writeEndObject();
    }
  }
}

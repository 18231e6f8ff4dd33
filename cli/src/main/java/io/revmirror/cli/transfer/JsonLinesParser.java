package io.revmirror.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.cli.command.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object per line: a key and a value, or with a key template the value itself. JSON
 * that becomes a value is copied character for character, so numbers and member order never change.
 */
final class JsonLinesParser implements RowParser {
  private final BufferedReader reader;
  private final @Nullable KeyTemplate keyTemplate;
  private String line = "";
  private long lineNumber;

  JsonLinesParser(BufferedReader reader, @Nullable KeyTemplate keyTemplate) {
    this.reader = reader;
    this.keyTemplate = keyTemplate;
  }

  @Override
  public boolean nextRow() throws IOException {
    do {
      lineNumber++;
      String nextLine = reader.readLine();
      if (nextLine == null) {
        return false;
      }
      line = nextLine;
    } while (line.isBlank());
    return true;
  }

  @Override
  public ParsedRow parseRow() throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(line)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException("expected one JSON object on each line");
      }
      ParsedRow row =
          keyTemplate == null
              ? readKeyAndValue(parser, line)
              : new ParsedRow(readKey(parser, keyTemplate), line.strip().getBytes(UTF_8));
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("the line continues after its JSON object");
      }
      return row;
    }
  }

  @Override
  public long getLineNumber() {
    return lineNumber;
  }

  private static ParsedRow readKeyAndValue(JsonParser parser, String line) throws IOException {
    List<byte[]> keys = new ArrayList<>(1);
    List<byte[]> values = new ArrayList<>(1);
    while (parser.nextValue() != JsonToken.END_OBJECT) {
      switch (parser.currentName()) {
        case "key" -> keys.add(readText(parser));
        case "key_base64" -> keys.add(Base64.getDecoder().decode(readText(parser)));
        case "value" -> values.add(readValue(parser, line));
        case "value_base64" -> values.add(Base64.getDecoder().decode(readText(parser)));
        case "mod_revision", "create_revision", "version" -> parser.skipChildren();
        default ->
            throw new IllegalArgumentException(
                "unknown member '"
                    + parser.currentName()
                    + "'; expected key and value, or pass --key-field to store whole objects");
      }
    }
    if (keys.size() != 1 || values.size() != 1) {
      throw new IllegalArgumentException(
          "expected exactly one of key and key_base64, and one of value and value_base64");
    }
    return new ParsedRow(keys.getFirst(), values.getFirst());
  }

  private static byte[] readKey(JsonParser parser, KeyTemplate template) throws IOException {
    List<String> names = template.fieldNames();
    String[] values = new String[names.size()];
    while (parser.nextValue() != JsonToken.END_OBJECT) {
      for (int index = 0; index < values.length; index++) {
        if (parser.currentName().equals(names.get(index))) {
          values[index] = readString(parser);
        }
      }
      parser.skipChildren();
    }
    int missingIndex = Arrays.asList(values).indexOf(null);
    if (missingIndex >= 0) {
      throw new IllegalArgumentException(
          "the object has no member '" + names.get(missingIndex) + "'");
    }
    return RowParser.encodeUtf8(template.formatKey(Arrays.asList(values)));
  }

  private static byte[] readText(JsonParser parser) throws IOException {
    return RowParser.encodeUtf8(readString(parser));
  }

  private static String readString(JsonParser parser) throws IOException {
    if (!parser.hasToken(JsonToken.VALUE_STRING) && !parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      throw new IllegalArgumentException(
          "member '" + parser.currentName() + "' must be a string or an integer");
    }
    return parser.getText();
  }

  private static byte[] readValue(JsonParser parser, String line) throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      throw new IllegalArgumentException("value is null; import does not delete rows");
    }
    if (parser.currentToken().isScalarValue()) {
      return RowParser.encodeUtf8(parser.getText());
    }
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren();
    return line.substring(start, (int) parser.currentLocation().getCharOffset()).getBytes(UTF_8);
  }
}

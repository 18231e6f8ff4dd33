package io.revmirror.cli.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.cli.command.Json;
import java.io.IOException;
import java.util.Locale;

/** The JSON type that a CSV column is converted to. Types are declared, never inferred. */
enum ColumnType {
  STRING("text"),
  INTEGER("an integer without separators, such as -1234"),
  NUMBER("a number with a decimal point and no other separator, such as 1234.5"),
  BOOLEAN("true or false"),
  JSON("one JSON value");

  private final String description;

  ColumnType(String description) {
    this.description = description;
  }

  /** Writes the non-empty {@code cell} of the column {@code columnName} as an object member. */
  void writeMember(JsonGenerator generator, String columnName, String cell) throws IOException {
    generator.writeFieldName(columnName);
    if (this == STRING) {
      generator.writeString(cell);
      return;
    }
    String text = this == BOOLEAN ? cell.strip().toLowerCase(Locale.ROOT) : cell.strip();
    if (!isValidJson(text)) {
      throw new IllegalArgumentException(
          "column '%s' has '%.80s'; expected %s".formatted(columnName, cell, description));
    }
    generator.writeRawValue(text);
  }

  private boolean isValidJson(String text) throws IOException {
    try (JsonParser parser = Json.MAPPER.createParser(text)) {
      JsonToken token = parser.nextToken();
      if (token == null || parser.skipChildren().nextToken() != null) {
        return false;
      }
      return switch (this) {
        case INTEGER -> token == JsonToken.VALUE_NUMBER_INT;
        case NUMBER -> token.isNumeric();
        case BOOLEAN -> token.isBoolean();
        case STRING, JSON -> true;
      };
    } catch (JsonProcessingException _) {
      return false;
    }
  }
}

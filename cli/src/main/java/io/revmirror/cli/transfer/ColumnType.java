package io.revmirror.cli.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.cli.command.Json;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The JSON type that a CSV column is converted to. Types are declared, never inferred. */
enum ColumnType {
  STRING("text"),
  INTEGER("an integer without separators, such as -1234"),
  NUMBER("a number with a decimal point and no other separator, such as 1234.5"),
  BOOLEAN("true, false, t or f"),
  TIMESTAMP("a date and time with an optional UTC offset, such as 2027-01-08 09:30:00+01"),
  JSON("one JSON value");

  /** ISO 8601, whose offset may lack minutes, as in PostgreSQL. */
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[XXXXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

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
    String text = convertToJson(cell.strip());
    if (text == null) {
      throw new IllegalArgumentException(
          "column '%s' has '%.80s'; expected %s".formatted(columnName, cell, description));
    }
    generator.writeRawValue(text);
  }

  /** Returns null if {@code text} is not of this type. */
  private @Nullable String convertToJson(String text) throws IOException {
    return switch (this) {
      case BOOLEAN ->
          switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t" -> "true";
            case "false", "f" -> "false";
            default -> null;
          };
      case TIMESTAMP -> convertTimestamp(text);
      default -> isValidJson(text) ? text : null;
    };
  }

  /** A time with an offset is converted to UTC. One without stays local: its zone is unknown. */
  private static @Nullable String convertTimestamp(String text) {
    try {
      TemporalAccessor time = TIMESTAMP_FORMAT.parse(text.replace(' ', 'T'));
      DateTimeFormatter format =
          time.isSupported(ChronoField.OFFSET_SECONDS)
              ? DateTimeFormatter.ISO_INSTANT
              : DateTimeFormatter.ISO_LOCAL_DATE_TIME;
      return '"' + format.format(time) + '"';
    } catch (DateTimeException _) {
      return null;
    }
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
        default -> true;
      };
    } catch (JsonProcessingException _) {
      return false;
    }
  }
}

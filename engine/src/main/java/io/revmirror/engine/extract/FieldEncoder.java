package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.InstantFormat;
import io.revmirror.engine.model.Keys;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Converts a key segment or a JSON scalar to its encoding in an index key. */
final class FieldEncoder {
  /** Bounds the quadratic cost of parsing a decimal. */
  private static final int MAX_SECONDS_LENGTH = 64;

  private static final Instant MIN_NUMERIC_EXPIRY = Instant.parse("2000-01-01T00:00:00Z");

  private FieldEncoder() {}

  /** Returns null if {@code key} has no such segment after its first {@code prefixLength} bytes. */
  static byte @Nullable [] encodeSegment(
      byte[] key, int prefixLength, IndexField.KeySegment field) {
    byte[] segment = findSegment(key, prefixLength, field.segmentIndex());
    if (segment == null) {
      return null;
    }
    IndexKeyBuilder builder = new IndexKeyBuilder();
    return switch (field.type()) {
      case STRING -> builder.appendUtf8(segment, 0, segment.length).build();
      case INTEGER -> builder.appendInteger(parseInteger(segment, field)).build();
      case BOOLEAN -> builder.appendBoolean(parseBoolean(segment, field)).build();
      case INSTANT ->
          encodeInstant(
              () -> InstantFormat.parseInstant(new String(segment, US_ASCII)),
              "key segment " + field.segmentIndex());
    };
  }

  static byte[] encodeScalar(byte[] document, JsonValue value, IndexField.Json field) {
    if (field.type() == FieldType.STRING && value.token == JsonToken.VALUE_STRING) {
      return encodeString(document, value.offset, field);
    }
    if (field.type() == FieldType.INTEGER && value.token == JsonToken.VALUE_NUMBER_INT) {
      return new IndexKeyBuilder()
          .appendInteger(readInteger(document, value.offset, field))
          .build();
    }
    if (field.type() == FieldType.BOOLEAN && value.token.isBoolean()) {
      return new IndexKeyBuilder().appendBoolean(value.token == JsonToken.VALUE_TRUE).build();
    }
    if (field.type() == FieldType.INSTANT
        && (value.token == JsonToken.VALUE_STRING || value.token == JsonToken.VALUE_NUMBER_FLOAT)) {
      return encodeInstant(() -> readInstant(document, value), field.pointer());
    }
    String expected = field.type().name().toLowerCase(Locale.ROOT);
    throw StrictJson.createTypeError(field.pointer(), value.token, expected);
  }

  /**
   * Refuses a number that would delete its row at once, and is more likely a lifetime, a serial
   * date or a marker for "never" than a time. {@link #encodeScalar} must accept {@code value}.
   */
  static void requireExpiryTime(byte[] document, JsonValue value, IndexField.Json field) {
    if (value.token == JsonToken.VALUE_NUMBER_FLOAT
        && readInstant(document, value).isBefore(MIN_NUMERIC_EXPIRY)) {
      throw new InvalidValueException(
          "%s is %s, which as epoch seconds is before the year 2000; write a time such as 2030-05-06T12:00:00Z, or null for a row that never expires"
              .formatted(field.pointer(), readNumberText(document, value.offset)));
    }
  }

  /** Copies a string of ASCII characters without escapes, and decodes any other. */
  private static byte[] encodeString(byte[] document, int quoteOffset, IndexField.Json field) {
    int start = quoteOffset + 1;
    for (int end = start; document[end] >= 0 && document[end] != '\\'; end++) {
      if (document[end] == '"') {
        return new IndexKeyBuilder().appendUtf8(document, start, end - start).build();
      }
    }
    String text = StrictJson.parseFragment(document, quoteOffset, JsonParser::getText);
    return new IndexKeyBuilder().appendString(requireWellFormed(text, field)).build();
  }

  private static byte[] encodeInstant(Supplier<Instant> parser, String fieldName) {
    try {
      return new IndexKeyBuilder().appendInstant(parser.get()).build();
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new InvalidValueException(
          fieldName + " is not an instant in the years 0000 to 9999, such as 2030-05-06T12:00:00Z",
          e);
    }
  }

  private static Instant readInstant(byte[] document, JsonValue value) {
    if (value.token == JsonToken.VALUE_STRING) {
      return InstantFormat.parseInstant(
          StrictJson.parseFragment(document, value.offset, JsonParser::getText));
    }
    String seconds = readNumberText(document, value.offset);
    if (seconds.length() > MAX_SECONDS_LENGTH) {
      throw new DateTimeException("epoch seconds have " + seconds.length() + " characters");
    }
    return InstantFormat.convertSeconds(new BigDecimal(seconds));
  }

  private static String readNumberText(byte[] document, int start) {
    int end = start + 1;
    while (document[end] > ' '
        && document[end] != ','
        && document[end] != ']'
        && document[end] != '}') {
      end++;
    }
    return new String(document, start, end - start, US_ASCII);
  }

  private static long readInteger(byte[] document, int start, IndexField.Json field) {
    try {
      return Long.parseLong(readNumberText(document, start));
    } catch (NumberFormatException e) {
      throw new InvalidValueException(field.pointer() + " is out of range for a 64-bit integer", e);
    }
  }

  private static byte @Nullable [] findSegment(byte[] key, int prefixLength, int segmentIndex) {
    int start = prefixLength;
    int currentIndex = 0;
    for (int end = start; end <= key.length; end++) {
      if (end == key.length || key[end] == '/') {
        if (currentIndex++ == segmentIndex) {
          return Arrays.copyOfRange(key, start, end);
        }
        start = end + 1;
      }
    }
    return null;
  }

  private static long parseInteger(byte[] segment, IndexField.KeySegment field) {
    try {
      return Long.parseLong(new String(segment, US_ASCII));
    } catch (NumberFormatException e) {
      throw new InvalidValueException(describeMismatch(segment, field, "a 64-bit integer"), e);
    }
  }

  private static boolean parseBoolean(byte[] segment, IndexField.KeySegment field) {
    return switch (new String(segment, US_ASCII)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new InvalidValueException(describeMismatch(segment, field, "true or false"));
    };
  }

  private static String describeMismatch(
      byte[] segment, IndexField.KeySegment field, String expected) {
    return "key segment %d is '%s', expected %s"
        .formatted(field.segmentIndex(), Keys.toDisplayString(segment), expected);
  }

  /** An unpaired surrogate would be encoded as '?', and so share the entry of another string. */
  private static String requireWellFormed(String text, IndexField.Json field) {
    int offset = 0;
    while (offset < text.length()) {
      int codePoint = text.codePointAt(offset);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new InvalidValueException(
            field.pointer() + " has an unpaired surrogate at offset " + offset);
      }
      offset += Character.charCount(codePoint);
    }
    return text;
  }
}

package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import java.io.IOException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Adds to an integer member of a JSON value. It leaves every other byte unchanged. */
public final class JsonIncrement {
  /** Replaces the bytes in [start, end) with {@code text}. */
  private record Edit(int start, int end, String text) {}

  private static final Pattern FROM_ARRAY_INDEX = Pattern.compile("/[0-9]+/.*", Pattern.DOTALL);

  private JsonIncrement() {}

  /**
   * Returns {@code value} with {@code delta} added to the member at {@code pointer}. An absent row
   * counts as an empty object, and a missing or null member as 0.
   *
   * @param key the row's key, for error messages
   * @throws InvalidValueException if the value or pointer is malformed, the member is not an
   *     integer, or the sum overflows 64 bits
   */
  public static byte[] addToField(byte[] key, byte @Nullable [] value, String pointer, long delta) {
    byte[] document = value != null ? value : new byte[] {'{', '}'};
    try {
      JsonPointer path = compilePointer(pointer);
      Edit edit = StrictJson.parseDocument(document, parser -> findEdit(parser, path, delta));
      return new ByteWriter(document.length + edit.text().length())
          .writeRaw(document, 0, edit.start())
          .writeRaw(edit.text().getBytes(UTF_8))
          .writeRaw(document, edit.end(), document.length - edit.end())
          .toByteArray();
    } catch (InvalidValueException | IllegalArgumentException | ArithmeticException e) {
      throw new InvalidValueException(
          "cannot add %d to %s of key %s: %s"
              .formatted(
                  delta,
                  Keys.toDisplayString(Keys.fromString(pointer)),
                  Keys.toDisplayString(key),
                  e.getMessage()),
          e);
    }
  }

  /**
   * Returns false if an edit at {@code pointer} leaves the entries of every row in {@code index}
   * unchanged, also those of an absent row.
   */
  public static boolean mayChangeEntries(String pointer, IndexSpec index) {
    String path = truncateAtArrayIndex(pointer);
    return index.fields().getFirst() instanceof IndexField.KeySegment
        || index.fields().stream()
            .filter(IndexField.Json.class::isInstance)
            .map(field -> truncateAtArrayIndex(((IndexField.Json) field).pointer()))
            .anyMatch(fieldPath -> fieldPath.startsWith(path) || path.startsWith(fieldPath));
  }

  /** Returns the segments before the first numeric one, with a slash after each. */
  private static String truncateAtArrayIndex(String pointer) {
    return FROM_ARRAY_INDEX.matcher(pointer + "/").replaceFirst("/");
  }

  static JsonPointer compilePointer(String pointer) {
    IndexField.Json validated = new IndexField.Json(pointer, FieldType.INTEGER);
    long depth = pointer.chars().filter(character -> character == '/').count();
    if (depth > Limits.MAX_JSON_DEPTH) {
      throw new InvalidValueException(
          "pointer has depth " + depth + ", limit " + Limits.MAX_JSON_DEPTH);
    }
    return JsonPointer.compile(validated.pointer());
  }

  /** Consumes the value at the current token and returns the edit for {@code path} within it. */
  private static Edit findEdit(JsonParser parser, JsonPointer path, long delta) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      return replaceToken(parser, formatNewValue(path, delta));
    }
    if (path.matches()) {
      if (token != JsonToken.VALUE_NUMBER_INT) {
        throw StrictJson.createTypeError("the member", token, "integer");
      }
      return replaceToken(parser, Long.toString(Math.addExact(parser.getLongValue(), delta)));
    }
    return switch (token) {
      case START_OBJECT -> findEditInObject(parser, path, delta);
      case START_ARRAY -> findEditInArray(parser, path, delta);
      default -> throw StrictJson.createTypeError("the parent of " + path, token, "object");
    };
  }

  private static Edit findEditInObject(JsonParser parser, JsonPointer path, long delta)
      throws IOException {
    Edit edit = null;
    String separator = "";
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      separator = ",";
      parser.nextToken();
      if (path.matchesProperty(name)) {
        edit = findEdit(parser, path.tail(), delta);
      } else {
        parser.skipChildren();
      }
    }
    int end = StrictJson.getTokenOffset(parser);
    return edit != null ? edit : new Edit(end, end, separator + formatNewMember(path, delta));
  }

  private static Edit findEditInArray(JsonParser parser, JsonPointer path, long delta)
      throws IOException {
    Edit edit = null;
    for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
      if (path.matchesElement(index)) {
        edit = findEdit(parser, path.tail(), delta);
      } else {
        parser.skipChildren();
      }
    }
    if (edit == null) {
      throw new InvalidValueException("the array has no element " + path.getMatchingProperty());
    }
    return edit;
  }

  private static Edit replaceToken(JsonParser parser, String text) throws IOException {
    int start = StrictJson.getTokenOffset(parser);
    return new Edit(start, start + parser.getTextLength(), text);
  }

  private static String formatNewValue(JsonPointer path, long number) {
    return path.matches() ? Long.toString(number) : "{" + formatNewMember(path, number) + "}";
  }

  private static String formatNewMember(JsonPointer path, long number) {
    char[] name = JsonStringEncoder.getInstance().quoteAsString(path.getMatchingProperty());
    return "\"" + new String(name) + "\":" + formatNewValue(path.tail(), number);
  }
}

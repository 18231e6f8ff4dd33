package io.revmirror.cli.data;

import io.revmirror.cli.command.UsageException;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.InstantFormat;
import java.time.DateTimeException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text form of index fields, such as {@code /owner}, {@code /year:integer} and {@code key:0}.
 */
final class IndexFieldSyntax {
  private static final Pattern FIELD =
      Pattern.compile("(?:key:(?<segment>\\d{1,4})|(?<pointer>/.*?))(?::(?<type>\\w+))?");

  private IndexFieldSyntax() {}

  static IndexField parseField(String text) {
    Matcher matcher = FIELD.matcher(text);
    if (!matcher.matches()) {
      throw new UsageException(
          "field '"
              + text
              + "' is neither a JSON Pointer such as /owner nor a key segment such as key:0");
    }
    FieldType type =
        switch (matcher.group("type")) {
          case null -> FieldType.STRING;
          case "string" -> FieldType.STRING;
          case "integer" -> FieldType.INTEGER;
          case "boolean" -> FieldType.BOOLEAN;
          case "instant" -> FieldType.INSTANT;
          default ->
              throw new UsageException(
                  "field '" + text + "' must end in :string, :integer, :boolean or :instant");
        };
    String pointer = matcher.group("pointer");
    return pointer != null
        ? IndexField.ofJson(pointer, type)
        : IndexField.ofKeySegment(Integer.parseInt(matcher.group("segment")), type);
  }

  static String formatField(IndexField field) {
    String source =
        switch (field) {
          case IndexField.Json json -> json.pointer();
          case IndexField.KeySegment segment -> "key:" + segment.segmentIndex();
        };
    return source + ":" + field.type().name().toLowerCase(Locale.ROOT);
  }

  static Object parseValue(IndexField field, String text) {
    String example = field.type() == FieldType.INSTANT ? ", such as 2027-01-08T09:30:00Z" : "";
    String message = "'" + text + "' is not a value of field " + formatField(field) + example;
    return switch (field.type()) {
      case STRING -> text;
      case BOOLEAN -> {
        if (!text.equals("true") && !text.equals("false")) {
          throw new IllegalArgumentException(message);
        }
        yield Boolean.valueOf(text);
      }
      case INTEGER, INSTANT -> {
        try {
          yield field.type() == FieldType.INSTANT
              ? InstantFormat.parseInstant(text)
              : Long.valueOf(text);
        } catch (NumberFormatException | DateTimeException e) {
          throw new IllegalArgumentException(message, e);
        }
      }
    };
  }
}

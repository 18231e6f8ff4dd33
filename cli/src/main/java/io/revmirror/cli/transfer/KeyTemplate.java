package io.revmirror.cli.transfer;

import io.revmirror.cli.command.UsageException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Builds a key from the fields of a record, as in {@code {member}/{group}}. Different field values
 * never give one key, because each value but the last ends at the first occurrence of its
 * separator.
 *
 * @param literals the text before each field, and that after the last one
 */
record KeyTemplate(List<String> fieldNames, List<String> literals) {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]+)}");

  static KeyTemplate ofField(String fieldName) {
    return new KeyTemplate(List.of(fieldName), List.of("", ""));
  }

  static KeyTemplate parseTemplate(String text) {
    List<String> fieldNames =
        PLACEHOLDER.matcher(text).results().map(match -> match.group(1)).toList();
    List<String> literals = List.of(PLACEHOLDER.split(text, -1));
    if (fieldNames.isEmpty() || String.join("", literals).matches("(?s).*[{}].*")) {
      throw new UsageException(
          "--key-template '%s' must have braces around each field name and nowhere else, as in '{member}/{group}'"
              .formatted(text));
    }
    if (literals.subList(1, fieldNames.size()).contains("")) {
      throw new UsageException(
          "--key-template '%s' needs a separator between its fields, as in '{member}/{group}'"
              .formatted(text));
    }
    return new KeyTemplate(fieldNames, literals);
  }

  /** Returns the key for {@code values}, which are in the order of {@link #fieldNames}. */
  String formatKey(List<String> values) {
    StringBuilder key = new StringBuilder(literals.getFirst());
    for (int index = 0; index < values.size(); index++) {
      String value = values.get(index);
      String separator = literals.get(index + 1);
      if (value.isEmpty()) {
        throw new InvalidKeyException("the key is empty in field '" + fieldNames.get(index) + "'");
      }
      int startIndex = key.length();
      key.append(value).append(separator);
      if (index < values.size() - 1
          && key.indexOf(separator, startIndex) < startIndex + value.length()) {
        throw new InvalidKeyException(
            "field '%s' has '%.80s', which overlaps the separator '%s', so another row could get the same key; use another separator in --key-template"
                .formatted(fieldNames.get(index), value, separator));
      }
    }
    return key.toString();
  }
}

package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Reads all JSON fields of one index in a single pass over a value. Immutable. */
final class JsonFieldReader {
  /** A field with the part of its pointer that is still to be matched. */
  private record Target(int fieldIndex, IndexField.Json field, JsonPointer remaining) {}

  private final List<Target> rootTargets = new ArrayList<>();

  JsonFieldReader(List<IndexField> fields) {
    for (int fieldIndex = 0; fieldIndex < fields.size(); fieldIndex++) {
      if (fields.get(fieldIndex) instanceof IndexField.Json field) {
        rootTargets.add(new Target(fieldIndex, field, JsonPointer.compile(field.pointer())));
      }
    }
  }

  /**
   * Adds the encoded values of each JSON field to its list in {@code valuesByField}.
   *
   * @param isAccepted whether the document passed validation before, so that parsing can stop after
   *     the last field
   */
  void collectValues(byte[] document, boolean isAccepted, List<List<byte[]>> valuesByField) {
    if (rootTargets.isEmpty()) {
      return;
    }
    if (isAccepted) {
      StrictJson.parseAcceptedDocument(
          document, parser -> visitRootUntilMatched(parser, valuesByField));
    } else {
      StrictJson.parseDocument(
          document, parser -> visitValue(parser, rootTargets, List.of(), valuesByField));
    }
  }

  private void visitRootUntilMatched(JsonParser parser, List<List<byte[]>> valuesByField)
      throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      visitValue(parser, rootTargets, List.of(), valuesByField);
      return;
    }
    int unmatchedCount = rootTargets.size();
    while (unmatchedCount > 0 && parser.nextFieldName() != null) {
      List<Target> matches = matchChild(rootTargets, parser.currentName(), -1);
      unmatchedCount -= matches.size();
      parser.nextToken();
      visitValue(parser, matches, List.of(), valuesByField);
    }
  }

  /**
   * Consumes the value at the current token.
   *
   * @param targets the fields whose pointers lead to or through this value
   * @param parentTargets the targets of the array that holds this value, if an array does
   */
  private static void visitValue(
      JsonParser parser,
      List<Target> targets,
      List<Target> parentTargets,
      List<List<byte[]>> valuesByField)
      throws IOException {
    collectScalar(parser, parentTargets, valuesByField);
    if (targets.isEmpty()) {
      parser.skipChildren();
    } else if (parser.isExpectedStartArrayToken()) {
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        visitValue(parser, matchChild(targets, null, index), targets, valuesByField);
      }
    } else {
      collectScalar(parser, targets, valuesByField);
      if (parser.isExpectedStartObjectToken()) {
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
          parser.nextToken();
          visitValue(parser, matchChild(targets, name, -1), List.of(), valuesByField);
        }
      }
    }
  }

  /** Returns the targets that continue into member {@code name}, or else element {@code index}. */
  private static List<Target> matchChild(List<Target> targets, @Nullable String name, int index) {
    List<Target> matches = new ArrayList<>(0);
    for (Target target : targets) {
      JsonPointer tail =
          name != null
              ? target.remaining().matchProperty(name)
              : target.remaining().matchElement(index);
      if (tail != null) {
        matches.add(new Target(target.fieldIndex(), target.field(), tail));
      }
    }
    return matches;
  }

  private static void collectScalar(
      JsonParser parser, List<Target> targets, List<List<byte[]>> valuesByField)
      throws IOException {
    for (Target target : targets) {
      if (target.remaining().matches() && parser.currentToken() != JsonToken.VALUE_NULL) {
        valuesByField.get(target.fieldIndex()).add(encodeScalar(parser, target.field()));
      }
    }
  }

  private static byte[] encodeScalar(JsonParser parser, IndexField.Json field) throws IOException {
    JsonToken token = parser.currentToken();
    IndexKeyBuilder builder = new IndexKeyBuilder();
    if (field.type() == FieldType.STRING && token == JsonToken.VALUE_STRING) {
      return builder.appendString(requireWellFormed(parser.getText(), field)).build();
    }
    if (field.type() == FieldType.INTEGER && token == JsonToken.VALUE_NUMBER_INT) {
      return builder.appendInteger(parser.getLongValue()).build();
    }
    if (field.type() == FieldType.BOOLEAN && token.isBoolean()) {
      return builder.appendBoolean(parser.getBooleanValue()).build();
    }
    String expected = field.type().name().toLowerCase(Locale.ROOT);
    throw StrictJson.createTypeError(field.pointer(), parser, expected);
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

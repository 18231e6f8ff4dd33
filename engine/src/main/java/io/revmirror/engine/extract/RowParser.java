package io.revmirror.engine.extract;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.StoredRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses a value once for a set of indexes, retaining the members that they name. Thread-safe. */
public final class RowParser {
  private final Set<String> rootNames = new HashSet<>();
  private final Set<String> allNames = new HashSet<>();
  private final String[] rootNameArray;
  private final String[] allNameArray;

  public RowParser(List<IndexSpec> specs) {
    this(
        specs.stream()
            .flatMap(spec -> spec.fields().stream())
            .filter(IndexField.Json.class::isInstance)
            .map(field -> JsonPointer.compile(((IndexField.Json) field).pointer())));
  }

  private RowParser(Stream<JsonPointer> pointers) {
    pointers.forEach(this::addNames);
    rootNameArray = allNames.stream().filter(rootNames::contains).toArray(String[]::new);
    allNameArray = allNames.toArray(String[]::new);
  }

  /** Returns a parser for the indexes of {@code extractors}, from their compiled pointers. */
  public static RowParser fromExtractors(List<IndexKeyExtractor> extractors) {
    return new RowParser(
        extractors.stream()
            .flatMap(extractor -> extractor.getPaths().stream())
            .map(FieldPath::remaining));
  }

  /** Returns a row whose whole value is validated when it is parsed. */
  public ParsedRow openNewRow(StoredRow row) {
    return openNewRow(row, ProductListener.NONE);
  }

  public ParsedRow openNewRow(StoredRow row, ProductListener listener) {
    return new ParsedRow(this, row, /* isValidJson= */ false, listener);
  }

  /**
   * Returns a row for indexes that already hold it. Parsing stops after the last indexed member.
   */
  public ParsedRow openIndexedRow(StoredRow row) {
    return openIndexedRow(row, ProductListener.NONE);
  }

  public ParsedRow openIndexedRow(StoredRow row, ProductListener listener) {
    return new ParsedRow(this, row, /* isValidJson= */ true, listener);
  }

  JsonValue parseValue(byte[] document, boolean isValidJson) {
    JsonValue root = scanPlainValue(document, isValidJson);
    return root != null ? root : parseAnyValue(document, isValidJson);
  }

  @Nullable JsonValue scanPlainValue(byte[] document, boolean isValidJson) {
    PlainJsonScanner scanner = new PlainJsonScanner(document, allNameArray);
    return isValidJson
        ? scanner.scanPrefix(rootNameArray, rootNames.size())
        : scanner.scanDocument(rootNameArray);
  }

  JsonValue parseAnyValue(byte[] document, boolean isValidJson) {
    return isValidJson
        ? StrictJson.parseFragment(document, 0, parser -> readRoot(parser, rootNames.size()))
        : StrictJson.parseDocument(document, parser -> readRoot(parser, Integer.MAX_VALUE));
  }

  private void addNames(JsonPointer pointer) {
    rootNames.add(pointer.getMatchingProperty());
    for (JsonPointer path = pointer; !path.matches(); path = path.tail()) {
      allNames.add(path.getMatchingProperty());
    }
  }

  private JsonValue readRoot(JsonParser parser, int maxMemberCount) throws IOException {
    return parser.isExpectedStartObjectToken()
        ? readObject(parser, "", rootNames, maxMemberCount)
        : readValue(parser, "");
  }

  private JsonValue readValue(JsonParser parser, String name) throws IOException {
    JsonToken token = parser.currentToken();
    return switch (token) {
      case START_OBJECT -> readObject(parser, name, allNames, Integer.MAX_VALUE);
      case START_ARRAY -> {
        List<JsonValue> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readValue(parser, ""));
        }
        yield new JsonValue(name, token, 0, elements);
      }
      default -> new JsonValue(name, token, StrictJson.getTokenOffset(parser), List.of());
    };
  }

  private JsonValue readObject(
      JsonParser parser, String name, Set<String> retainedNames, int maxMemberCount)
      throws IOException {
    List<JsonValue> members = new ArrayList<>();
    while (members.size() < maxMemberCount && parser.nextFieldName() != null) {
      String memberName = parser.currentName();
      parser.nextToken();
      if (retainedNames.contains(memberName)) {
        members.add(readValue(parser, memberName));
      } else {
        parser.skipChildren();
      }
    }
    return new JsonValue(name, JsonToken.START_OBJECT, 0, members);
  }
}

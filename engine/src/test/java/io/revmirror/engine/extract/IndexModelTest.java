package io.revmirror.engine.extract;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares the extractor with a model of docs/concepts.md, for every index of up to three of {@link
 * #SOURCES}. The model flattens a document into records, one for each choice of an element in each
 * array, and projects them.
 */
class IndexModelTest {
  private static final List<String> SOURCES =
      List.of("key0", "key1", "/a", "/n", "/u/x", "/u/y", "/u/v/z", "/u/v/b", "/w/x");
  private static final int DOCUMENTS_PER_INDEX = 150;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void entriesEqualThoseOfTheModel() {
    for (String first : SOURCES) {
      checkIndex(List.of(first));
      for (String second : SOURCES) {
        for (String third : SOURCES) {
          List<String> sources = Stream.of(first, second, third).distinct().toList();
          if (!first.equals(second) && !second.equals(third)) {
            checkIndex(sources);
          }
        }
      }
    }
  }

  private void checkIndex(List<String> sources) {
    IndexSpec spec =
        IndexSpec.of(
            "i",
            "d/",
            sources.stream().map(IndexModelTest::createField).toArray(IndexField[]::new));
    IndexKeyExtractor extractor = new IndexKeyExtractor(IndexDefinition.ofReady(1, spec));
    RowParser parser = new RowParser(List.of(spec));
    for (int count = 0; count < DOCUMENTS_PER_INDEX; count++) {
      Map<String, Object> segments =
          random.nextBoolean() ? Map.of("key0", "k") : Map.of("key0", "k", "key1", "l");
      Object document = createValue(this::createRoot, true);
      String key = segments.size() == 1 ? "d/k" : "d/k/l";
      StoredRow row =
          new StoredRow(Keys.fromString(key), Keys.fromString(formatJson(document)), 2, 2, 1);

      List<byte[]> indexKeys = extractor.extractNewKeys(parser.openNewRow(row));

      assertThat(indexKeys.stream().map(bytes -> IndexKeyBuilder.decodeValues(spec, bytes)))
          .as("%s of %s = %s", sources, key, formatJson(document))
          .containsExactlyInAnyOrderElementsOf(computeEntries(sources, segments, document));
      assertThat(extractor.extractStoredKeys(parser.openIndexedRow(row)))
          .containsExactlyElementsOf(indexKeys);
    }
  }

  private static Set<List<Object>> computeEntries(
      List<String> sources, Map<String, Object> segments, Object document) {
    Set<List<Object>> entries = new HashSet<>();
    for (Map<String, Object> values : flattenValue(document, "", sources)) {
      List<Object> entry =
          Arrays.asList(
              sources.stream()
                  .map(source -> segments.getOrDefault(source, values.get(source)))
                  .toArray());
      if (entry.getFirst() != null) {
        entries.add(entry);
      }
    }
    return entries;
  }

  /** Returns at least one record. An element without any indexed value adds none. */
  private static List<Map<String, Object>> flattenValue(
      Object value, String pointer, List<String> sources) {
    List<Map<String, Object>> records = List.of(Map.of());
    if (value instanceof List<?> elements) {
      List<Map<String, Object>> union =
          elements.stream()
              .flatMap(element -> flattenValue(element, pointer, sources).stream())
              .filter(values -> !values.isEmpty())
              .toList();
      return union.isEmpty() ? records : union;
    }
    if (value instanceof Map<?, ?> members) {
      for (Map.Entry<?, ?> member : members.entrySet()) {
        List<Map<String, Object>> product = new ArrayList<>();
        for (Map<String, Object> right :
            flattenValue(member.getValue(), pointer + "/" + member.getKey(), sources)) {
          for (Map<String, Object> left : records) {
            product.add(new HashMap<>(left));
            product.getLast().putAll(right);
          }
        }
        records = product;
      }
      return records;
    }
    return value != null && sources.contains(pointer) ? List.of(Map.of(pointer, value)) : records;
  }

  private static IndexField createField(String source) {
    return switch (source) {
      case "key0" -> IndexField.ofKeySegment(0, FieldType.STRING);
      case "key1" -> IndexField.ofKeySegment(1, FieldType.STRING);
      case "/n" -> IndexField.ofJson(source, FieldType.INTEGER);
      case "/u/v/b" -> IndexField.ofJson(source, FieldType.BOOLEAN);
      default -> IndexField.ofJson(source);
    };
  }

  private Object createRoot() {
    Supplier<Object> text = () -> createValue(() -> "s" + random.nextInt(3), false);
    Supplier<Object> inner =
        () -> createObject(Map.of("z", text, "b", () -> createValue(random::nextBoolean, false)));
    Supplier<Object> outer =
        () -> createObject(Map.of("x", text, "y", text, "v", () -> createValue(inner, true)));
    return createObject(
        Map.of(
            "a", text,
            "n", () -> createValue(() -> random.nextLong(-2, 2), false),
            "u", () -> createValue(outer, true),
            "w", () -> createValue(outer, true)));
  }

  private Object createObject(Map<String, Supplier<Object>> factoriesByName) {
    Map<String, Object> members = new TreeMap<>();
    new TreeMap<>(factoriesByName)
        .forEach(
            (name, factory) -> {
              if (random.nextInt(4) != 0) {
                members.put(name, factory.get());
              }
            });
    return members;
  }

  /** Returns null, a value of {@code factory}, or an array of up to two of those. */
  private Object createValue(Supplier<Object> factory, boolean allowsNestedArrays) {
    Supplier<Object> element = () -> random.nextInt(5) == 0 ? null : factory.get();
    if (random.nextInt(5) >= 2) {
      return element.get();
    }
    return Stream.generate(allowsNestedArrays ? () -> createValue(factory, false) : element)
        .limit(random.nextInt(3))
        .toList();
  }

  private static String formatJson(Object value) {
    return switch (value) {
      case null -> "null";
      case String text -> '"' + text + '"';
      case List<?> elements ->
          elements.stream().map(IndexModelTest::formatJson).collect(joining(",", "[", "]"));
      case Map<?, ?> members ->
          members.entrySet().stream()
              .map(member -> formatJson(member.getKey()) + ":" + formatJson(member.getValue()))
              .collect(joining(",", "{", "}"));
      default -> value.toString();
    };
  }
}

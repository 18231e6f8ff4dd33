package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexKeyExtractorTest {
  private static final IndexSpec BY_OWNER =
      IndexSpec.of("by_owner", "d/", IndexField.ofJson("/owner"));

  @Test
  void combinesSortedDistinctValuesOfAllFields() {
    IndexSpec spec =
        IndexSpec.of(
            "compound",
            "d/",
            IndexField.ofJson("/tags"),
            IndexField.ofKeySegment(1, FieldType.INTEGER),
            IndexField.ofJson("/ports/1/ids", FieldType.INTEGER),
            IndexField.ofJson("/on", FieldType.BOOLEAN));
    String value =
        """
        {"on":true,"tags":["b",null,"a","b"],"ports":[{"ids":0},{"ids":[3,-4]}]}\
        """;
    assertThat(extractValues(spec, "d/x/42", value))
        .containsExactly(
            List.of("a", 42L, -4L, true),
            List.of("a", 42L, 3L, true),
            List.of("b", 42L, -4L, true),
            List.of("b", 42L, 3L, true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{}", "{\"owner\":null}", "{\"owner\":[]}", "{\"x\":{\"owner\":1}}", "7"})
  void missingOrNullFieldGivesNoEntry(String value) {
    assertThat(extractValues(BY_OWNER, "d/1", value)).isEmpty();
  }

  @Test
  void valuesAreOpaqueOutsideThePrefixAndForKeySegmentIndexes() {
    IndexSpec bySegment = IndexSpec.of("s", "d/", IndexField.ofKeySegment(1, FieldType.STRING));
    assertThat(extractValues(BY_OWNER, "e/1", "not JSON")).isEmpty();
    assertThat(extractValues(bySegment, "d/a/b/c", "not JSON")).containsExactly(List.of("b"));
    assertThat(extractValues(bySegment, "d/a", "not JSON")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                              | the value is empty
          {"owner":"a"                    | invalid JSON
          {"owner":["a"                   | invalid JSON
          {"owner":"a"} {}                | content follows
          {"owner":"a","owner":"b"}       | Duplicate
          {"owner":"a","x":{"y":1,"y":1}} | Duplicate
          {"owner":7}                     | /owner has type integer, expected string
          {"owner":{}}                    | /owner has type object
          {"owner":[["a"]]}               | /owner has type array
          {"owner":"\\ud800"}             | surrogate
          """)
  void namesKeyIndexAndCause(String value, String expectedCause) {
    assertThatThrownBy(() -> extractValues(BY_OWNER, "d/1", value))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContainingAll("by_owner", "d/1", expectedCause);
  }

  @Test
  void rejectsOtherEncodingsThanUtf8() {
    byte[] value = "{\"owner\":\"a\"}".getBytes(UTF_16BE);
    IndexKeyExtractor extractor = new IndexKeyExtractor(BY_OWNER);
    assertThatThrownBy(() -> extractor.extractIndexKeys(Keys.fromString("d/1"), value))
        .isInstanceOf(InvalidValueException.class);
  }

  @Test
  void enforcesDepthAndSizeLimits() {
    String deepest = "[".repeat(Limits.MAX_JSON_DEPTH) + "]".repeat(Limits.MAX_JSON_DEPTH);
    assertThat(extractValues(BY_OWNER, "d/1", deepest)).isEmpty();
    assertThatThrownBy(() -> extractValues(BY_OWNER, "d/1", "[" + deepest + "]"))
        .hasMessageContaining("depth");

    String longOwner = "{\"owner\":\"" + "x".repeat(Limits.MAX_INDEX_KEY_BYTES) + "\"}";
    assertThatThrownBy(() -> extractValues(BY_OWNER, "d/1", longOwner))
        .hasMessageContaining("limit 4096");

    IndexField numbers = IndexField.ofJson("/n", FieldType.INTEGER);
    IndexSpec product = IndexSpec.of("product", "d/", numbers, numbers, numbers, numbers);
    String value = "{\"n\":" + IntStream.range(0, 1000).boxed().toList() + "}";
    assertThatThrownBy(() -> extractValues(product, "d/1", value))
        .hasMessageContaining("index entries exceed");
  }

  private static List<List<Object>> extractValues(IndexSpec spec, String key, String value) {
    List<byte[]> indexKeys =
        new IndexKeyExtractor(spec).extractIndexKeys(Keys.fromString(key), Keys.fromString(value));
    assertThat(
            new IndexKeyExtractor(spec)
                .extractAcceptedIndexKeys(Keys.fromString(key), Keys.fromString(value)))
        .containsExactlyElementsOf(indexKeys);
    return indexKeys.stream().map(bytes -> IndexKeyBuilder.decodeValues(spec, bytes)).toList();
  }
}

package io.revmirror.engine.extract;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexUpgrade;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.StoredRow;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexKeyExtractorTest {
  private static final IndexSpec BY_INSTANT =
      IndexSpec.of(
          "by_time",
          "d/",
          IndexField.ofJson("/at", FieldType.INSTANT),
          IndexField.ofKeySegment(0, FieldType.INSTANT));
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
  @ValueSource(
      strings = {"{}", "{\"owner\":null}", "{\"owner\":[]}", "{\"x\":{\"owner\":1}}", "null"})
  void missingOrNullFieldGivesNoEntry(String value) {
    assertThat(extractValues(BY_OWNER, "d/1", value)).isEmpty();
  }

  @Test
  void valuesAreOpaqueForKeySegmentIndexes() {
    IndexSpec bySegment = IndexSpec.of("s", "d/", IndexField.ofKeySegment(1, FieldType.STRING));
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
          7                               | the value has type integer, expected object
          [{"owner":"a"},"b"]             | the value has type string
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
    assertThatThrownBy(() -> extractKeys(BY_OWNER, Keys.fromString("d/1"), value))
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /a /b        | {"a":1}                                   | [[1, null]]
          /a /b        | {"a":1,"b":null}                          | [[1, null]]
          /a /b        | {"a":[2,1],"b":[]}                        | [[1, null], [2, null]]
          /a /b        | {"a":1,"b":[null]}                        | [[1, null]]
          /a /b        | {"b":1}                                   | []
          /a /b/c /d   | {"a":1,"b":null,"d":2}                    | [[1, null, 2]]
          /a           | [{"a":1},{"a":[2]}]                       | [[1], [2]]
          /a/b         | {"a":[{"b":2},null,{},{"b":[1,2]}]}       | [[1], [2]]
          /a/b/c       | {"a":[[{"b":[{"c":1}]}],{"b":{"c":2}}]}   | [[1], [2]]
          /a/b/1       | {"a":[{"b":[1,2]},{"b":[3]},{"b":{"1":4}}]} | [[2], [4]]
          /a /b/1      | {"a":1,"b":[2]}                           | [[1, null]]
          /a/01        | {"a":[{"01":1},{"01":2}]}                 | [[1], [2]]
          /a /b/c      | {"a":1,"b":[{"c":2},{}]}                  | [[1, 2]]
          /a /b/c /b/d | {"a":1,"b":[{},{}]}                       | [[1, null, null]]
          /a/b /a/c    | {"a":[{"b":1,"c":2},{"b":3,"c":4}]}       | [[1, 2], [3, 4]]
          /a/b /a/c    | {"a":[{"b":1},{"c":2},{"b":1}]}           | [[1, null]]
          /a/b /d /a/c | {"a":[{"b":1,"c":[2,3]},{"b":4}],"d":5}   | [[1, 5, 2], [1, 5, 3], [4, 5, null]]
          /a/b /c/b    | {"a":[{"b":1},{"b":2}],"c":[{"b":3}]}     | [[1, 3], [2, 3]]
          /a/b /a/0/c  | {"a":[{"b":1,"c":2},{"b":3,"c":4}]}       | [[1, 2], [3, 2]]
          /a/b/c /a/b/d | {"a":[{"b":[{"c":1,"d":2},{"c":3,"d":4}]}]} | [[1, 2], [3, 4]]
          """)
  void indexesTheEntriesThatTheLegacyRulesOmit(String pointers, String value, String expected) {
    IndexSpec spec = createIntegerSpec(pointers);
    IndexDefinition legacy = IndexDefinition.ofReady(1, spec).withUpgrade(IndexUpgrade.PENDING);
    StoredRow row = new StoredRow(Keys.fromString("d/1"), Keys.fromString(value), 2, 2, 1);

    assertThat(extractValues(spec, "d/1", value)).hasToString(expected);
    assertThat(
            new IndexKeyExtractor(legacy)
                .extractNewKeys(new RowParser(List.of(spec)).openNewRow(row)))
        .isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void missingLaterFieldOfEveryTypeIsNull(FieldType type) {
    IndexSpec spec =
        IndexSpec.of(
            "sparse",
            "d/",
            IndexField.ofKeySegment(0, FieldType.STRING),
            IndexField.ofKeySegment(1, type),
            IndexField.ofJson("/a/b", type),
            IndexField.ofJson("/a/c"));

    assertThat(extractValues(spec, "d/x", "{}")).hasToString("[[x, null, null, null]]");
    assertThat(extractValues(spec, "d/x", "{\"a\":[{\"c\":\"\\u00e9\"}, { \"c\" : \"ö\"}]}"))
        .hasToString("[[x, null, null, é], [x, null, null, ö]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /a/b    | {"a":"x"}                 | /a has type string, expected object or array for /a/b
          /a/0    | {"a":1}                   | /a has type integer
          /c /a/b | {"a":[{"b":1},true]}      | /a has type boolean
          /a/b    | {"a":[{"b":"1"}]}         | /a/b has type string, expected integer
          /a      | {"a":9223372036854775808} | /a is out of range
          """)
  void rejectsWhatAPathCannotInterpret(String pointers, String value, String expectedCause) {
    assertThatThrownBy(() -> extractValues(createIntegerSpec(pointers), "d/1", value))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContaining(expectedCause);
  }

  @Test
  void everySpellingOfAnInstantHasOneEntry() {
    String value =
        "{'at':['2030-05-06T12:00:00.5Z','2030-05-06T14:00:00.500+02:00','2030-05-06T14:00:00.5+02','2030-05-06T09:30:00.5-0230',1904299200.5 ,1.9042992005e+9]}";
    assertThat(extractValues(BY_INSTANT, "d/2030-05-06T12:00Z", value.replace('\'', '"')))
        .hasToString("[[2030-05-06T12:00:00.500000000Z, 2030-05-06T12:00:00.000000000Z]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'noon'",
        "'2030-02-30T12:00Z'",
        "'2030-05-06T12:00+2'",
        "'2030-05-06T12:00+020'",
        "'2030-05-06T12:00+02Z'",
        "'2030-05-06T12:00:00'",
        "'+10000-01-01T00:00:00Z'",
        "1904299200",
        "1e999999999",
        "1e99999999999",
        "0.0000000001"
      })
  void rejectsWhatIsNoInstant(String json) {
    assertThatThrownBy(
            () ->
                extractValues(
                    BY_INSTANT,
                    "d/2030-05-06T12:00:00Z",
                    ("{'at':" + json + "}").replace('\'', '"')))
        .isInstanceOf(InvalidValueException.class)
        .hasMessageContainingAll("/at", "instant");
  }

  @Test
  void instantFieldsAreStringsInTheSpecificationThatPreviousMirrorsRead() {
    IndexDefinition index = IndexDefinition.ofReady(1, BY_INSTANT);
    ByteWriter writer = new ByteWriter();
    index.writeTo(writer);
    assertThat(IndexDefinition.readFrom(new ByteReader(writer.toByteArray()))).isEqualTo(index);

    ByteReader reader = new ByteReader(writer.toByteArray());
    assertThat(reader.readVarInt()).isEqualTo(index.id());
    assertThat(IndexSpec.readFrom(reader).fields())
        .extracting(IndexField::type)
        .containsOnly(FieldType.STRING);
  }

  @Test
  void refusesAProductWithinOneElementBeforeBuildingIt() {
    String numbers = IntStream.range(0, 30_000).boxed().toList().toString();
    String value = "{\"a\":[{\"b\":%s,\"c\":%s,\"d\":%s}]}".formatted(numbers, numbers, numbers);

    assertThatThrownBy(() -> extractValues(createIntegerSpec("/a/b /a/c /a/d"), "d/1", value))
        .hasMessageContaining("index entries exceed");
  }

  /** Each of the 128 * 128 members has 512 bytes and a terminator. Such a row can be stored. */
  @Test
  void nullTerminatorsDoNotCountTowardTheLimitOfAProduct() {
    String value = "{\"a\":%1$s,\"b\":%1$s}".formatted(IntStream.range(0, 128).boxed().toList());
    IndexSpec spec = createIntegerSpec("/a /b /c");
    int indexKeyLength =
        extractKeys(spec, new byte[1], Keys.fromString("{\"a\":1,\"b\":1}")).getFirst().length;
    int rowKeyLength = 513 - indexKeyLength;

    StoredRow row = new StoredRow(new byte[rowKeyLength], Keys.fromString(value), 2, 2, 1);
    assertThat(
            new IndexKeyExtractor(IndexDefinition.ofReady(1, spec))
                .extractStoredKeys(new RowParser(List.of(spec)).openIndexedRow(row)))
        .hasSize(128 * 128);
    assertThatThrownBy(() -> extractKeys(spec, new byte[rowKeyLength + 1], Keys.fromString(value)))
        .hasMessageContaining("index entries exceed");
  }

  @Test
  void limitsOnlyKeysThatExistAndReportsTheFirst() {
    IndexSpec spec =
        IndexSpec.of("pair", "d/", IndexField.ofJson("/e/a"), IndexField.ofJson("/e/b"));
    String text = "\"" + "x".repeat(3000) + "\"";
    String separate = "{\"e\":[{\"a\":%1$s,\"b\":\"\"},{\"a\":\"\",\"b\":%1$s}]}".formatted(text);
    String combined =
        "{\"e\":[{\"a\":%2$s,\"b\":%2$s},{\"a\":[\"\",%1$s,%2$s],\"b\":[\"\",%1$s,%2$s]}]}"
            .formatted(text, "\"" + "y".repeat(4000) + "\"");

    assertThat(extractValues(spec, "d/1", separate)).hasSize(2);
    assertThatThrownBy(() -> extractValues(spec, "d/1", combined))
        .hasMessageContaining("an index key has 6004 bytes");
  }

  @Test
  void rejectsAKeyThatWouldSortAmongNulls() {
    IndexSpec spec = createIntegerSpec("/a /b");
    byte[] key = {-1, -1, -1, -1, -1, -1, -1, -1, 1};

    assertThatThrownBy(() -> extractKeys(spec, key, Keys.fromString("{\"a\":1}")))
        .hasMessageContaining("reserved for null");
  }

  /** Earlier versions stored no entries for such a row, so accepting it would omit it. */
  @Test
  void rejectsSuchAKeyWithSeveralValuesOfOneField() {
    byte[] key = {-1, -1, -1, -1, -1, -1, -1, -1, 1};

    assertThatThrownBy(
            () -> extractKeys(createIntegerSpec("/a"), key, Keys.fromString("{\"a\":[1,2]}")))
        .hasMessageContaining("reserved for null");
  }

  /** 0.6.0 accepted such a row, so its entry must still be found when the row is replaced. */
  @Test
  void storedNumberThatIsNoExpiryTimeKeepsItsEntry() {
    IndexSpec spec = IndexSpec.of("e", "", IndexField.ofJson("/at", FieldType.INSTANT));
    StoredRow row = new StoredRow(new byte[1], Keys.fromString("{\"at\":-1.0}"), 2, 2, 1);
    ParsedRow parsed = new RowParser(List.of(spec)).openNewRow(row);
    IndexKeyExtractor extractor =
        new IndexKeyExtractor(IndexDefinition.ofReady(1, spec.asExpiring()));

    assertThatThrownBy(() -> extractor.extractNewKeys(parsed)).hasMessageContaining("-1.0");
    assertThat(extractor.extractStoredKeys(parsed))
        .containsExactlyElementsOf(extractKeys(spec, row.key(), row.value()));
  }

  private static IndexSpec createIntegerSpec(String pointers) {
    return IndexSpec.of(
        "integers",
        "",
        Stream.of(pointers.split(" ", -1))
            .map(pointer -> IndexField.ofJson(pointer, FieldType.INTEGER))
            .toArray(IndexField[]::new));
  }

  private static List<List<Object>> extractValues(IndexSpec spec, String key, String value) {
    return extractKeys(spec, Keys.fromString(key), Keys.fromString(value)).stream()
        .map(bytes -> IndexKeyBuilder.decodeValues(spec, bytes))
        .toList();
  }

  /** Also checks that the stored row, parsed for two indexes at once, has the same keys. */
  private static List<byte[]> extractKeys(IndexSpec spec, byte[] key, byte[] value) {
    IndexKeyExtractor extractor = new IndexKeyExtractor(IndexDefinition.ofReady(1, spec));
    StoredRow row = new StoredRow(key, value, 2, 2, 1);
    List<byte[]> indexKeys = extractor.extractNewKeys(new RowParser(List.of(spec)).openNewRow(row));
    assertThat(
            extractor.extractStoredKeys(new RowParser(List.of(spec, BY_OWNER)).openIndexedRow(row)))
        .containsExactlyElementsOf(indexKeys);
    return indexKeys;
  }
}

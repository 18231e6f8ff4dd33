package io.revmirror.engine.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteWriter;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NullEncodingTest {
  private static final Map<FieldType, List<Object>> ASCENDING_VALUES =
      Map.of(
          FieldType.STRING, Arrays.asList("", "\0", "😀", null),
          FieldType.INTEGER, Arrays.asList(Long.MIN_VALUE, -1L, Long.MAX_VALUE, null),
          FieldType.BOOLEAN, Arrays.asList(false, true, null));
  private static final List<byte[]> ASCENDING_ROW_KEYS =
      List.of(new byte[] {0}, new byte[] {-1, -1, -1, -1, -1, -1, -1, -2, -1, -1});

  @Test
  void nullSortsLastAndNoKeyIsAPrefixOfAnother() {
    SplittableRandom random = new SplittableRandom(1);
    for (int iteration = 0; iteration < 200; iteration++) {
      IndexSpec spec =
          IndexSpec.of(
              "test",
              "",
              random
                  .ints(4, 0, 3)
                  .mapToObj(type -> IndexField.ofJson("/a", List.of(FieldType.values()).get(type)))
                  .toArray(IndexField[]::new));
      byte[] previousPosition = {};
      Map<Boolean, byte[]> previousKeyByTree = new HashMap<>();
      for (List<Object> values : listAscendingTuples(spec, List.of())) {
        byte[] indexKey = encodeKey(spec, values);
        assertThat(NullEncoding.hasNullField(spec, indexKey)).isEqualTo(values.contains(null));
        byte[] previousKey = previousKeyByTree.put(values.contains(null), indexKey);
        assertThat(previousKey != null && Keys.hasPrefix(indexKey, previousKey))
            .as("%s", values)
            .isFalse();
        for (byte[] rowKey : ASCENDING_ROW_KEYS) {
          byte[] position = Keys.concat(indexKey, rowKey);
          assertThat(Keys.ORDER.compare(previousPosition, position)).as("%s", values).isNegative();
          assertThat(IndexKeyBuilder.decodeValues(spec, position)).isEqualTo(values);
          assertThat(IndexKeyBuilder.getIndexKeyLength(spec, position)).isEqualTo(indexKey.length);
          previousPosition = position;
        }
      }
    }
  }

  private static List<List<Object>> listAscendingTuples(IndexSpec spec, List<Object> prefix) {
    if (prefix.size() == spec.fields().size()) {
      return List.of(prefix);
    }
    return ASCENDING_VALUES.get(spec.fields().get(prefix.size()).type()).stream()
        .filter(value -> value != null || !prefix.isEmpty())
        .map(value -> Stream.concat(prefix.stream(), Stream.of(value)).toList())
        .flatMap(extended -> listAscendingTuples(spec, extended).stream())
        .toList();
  }

  private static byte[] encodeKey(IndexSpec spec, List<Object> values) {
    ByteWriter writer = new ByteWriter();
    for (int fieldIndex = 0; fieldIndex < values.size(); fieldIndex++) {
      writer.writeRaw(
          switch (values.get(fieldIndex)) {
            case String text -> new IndexKeyBuilder().appendString(text).build();
            case Long number -> new IndexKeyBuilder().appendInteger(number).build();
            case Boolean flag -> new IndexKeyBuilder().appendBoolean(flag).build();
            case null, default -> NullEncoding.encodeNull(spec, fieldIndex);
          });
    }
    return values.contains(null)
        ? NullEncoding.terminateKey(writer.toByteArray())
        : writer.toByteArray();
  }
}

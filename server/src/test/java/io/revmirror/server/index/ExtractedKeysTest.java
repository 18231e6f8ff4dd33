package io.revmirror.server.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.Write;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExtractedKeysTest {
  private static final IndexCatalog CATALOG =
      IndexCatalog.EMPTY.withIndex(
          IndexDefinition.ofReady(1, IndexSpec.of("by_owner", "", IndexField.ofJson("/owner"))));

  @Test
  void keysApplyOnlyToTheSameRowAndIndex() {
    List<Write.Put> puts = createPuts(100, number -> "\"owner" + number + "\"");
    ExtractedKeys extracted = extractKeys(puts);
    Write.Put put = puts.get(7);
    assertThat(extracted.findKeys(1, toRow(put)))
        .containsExactly(new IndexKeyBuilder().appendString("owner7").build());
    assertThat(extracted.findKeys(2, toRow(put))).isNull();
    assertThat(extracted.findKeys(1, toRow(new Write.Put(put.key(), puts.get(8).value()))))
        .isNull();
  }

  @Test
  void invalidValueIsLeftToTheCoreLoop() {
    List<Write.Put> puts = createPuts(100, number -> number == 50 ? "{" : "\"acme\"");
    assertThat(extractKeys(puts).findKeys(1, toRow(puts.get(50)))).isNull();
  }

  @Test
  void extractionStopsAtTheBoundsOnTimeAndMemory() {
    for (List<Write.Put> puts :
        List.of(
            createPuts(50_000, _ -> "\"acme\""),
            createPuts(100, _ -> "\"" + "x".repeat(1000) + "\""))) {
      ExtractedKeys extracted = extractKeys(puts);
      assertThat(extracted.findKeys(1, toRow(puts.getFirst()))).hasSize(1);
      assertThat(extracted.findKeys(1, toRow(puts.getLast()))).isNull();
    }
  }

  private static List<Write.Put> createPuts(int putCount, IntFunction<String> ownerJson) {
    return IntStream.range(0, putCount)
        .mapToObj(
            number ->
                new Write.Put(
                    Keys.fromString("k" + number),
                    Keys.fromString("{\"owner\":" + ownerJson.apply(number) + "}")))
        .toList();
  }

  private static ExtractedKeys extractKeys(List<Write.Put> puts) {
    return ExtractedKeys.extractKeys(List.copyOf(puts), () -> CATALOG);
  }

  private static StoredRow toRow(Write.Put put) {
    return new StoredRow(put.key(), put.value(), 2, 2, 1);
  }
}

package io.revmirror.server.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.server.validation.CostMeter;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SchemaCacheTest {
  /** Holds two of the schemas, which take about 650 KB each. */
  private final SchemaCache cache = new SchemaCache(1_500_000);

  private final List<CompiledSchema> schemas =
      IntStream.range(0, 5).mapToObj(this::createSchema).toList();

  @Test
  void storedSchemasBeyondTheCapacityAreEnforcedWithoutBeingRetained() {
    for (int pass = 0; pass < 2; pass++) {
      for (int index = 0; index < schemas.size(); index++) {
        assertThat(checkNumber(index, index, Long.MAX_VALUE).violation()).isNull();
        assertThat(checkNumber(index, -1, Long.MAX_VALUE).violation()).contains("#/const");
      }
    }

    assertThat(IntStream.range(0, schemas.size()).filter(this::isCheckedInline)).hasSize(2);
  }

  @Test
  void schemaInUseOutlastsIdleOnes() {
    var _ = checkNumber(0, 0, Long.MAX_VALUE);
    for (int index = 1; index < schemas.size(); index++) {
      var _ = schemas.get(index).estimateHeapBytes();

      assertThat(isCheckedInline(0)).isTrue();
    }
  }

  @Test
  void eventLoopCompilesOnlyASmallSchema() {
    CompiledSchema small = CompiledSchema.ofStoredDocument("{\"const\":1}", false, cache);

    assertThat(small.checkValue(new byte[] {'1'}, CostMeter.MAX_INLINE_NANOS).violation()).isNull();
    assertThat(isCheckedInline(0)).isFalse();
  }

  private boolean isCheckedInline(int index) {
    return checkNumber(index, index, CostMeter.MAX_INLINE_NANOS).costNanos()
        <= CostMeter.MAX_INLINE_NANOS;
  }

  private CompiledSchema.Result checkNumber(int index, int number, long limitNanos) {
    return schemas.get(index).checkValue(Integer.toString(number).getBytes(UTF_8), limitNanos);
  }

  private CompiledSchema createSchema(int index) {
    String patterns = "{\"pattern\":\"a{1000}b{1000}\"},".repeat(10);
    return CompiledSchema.ofStoredDocument(
        "{\"const\":" + index + ",\"allOf\":[" + patterns + "true]}", false, cache);
  }
}

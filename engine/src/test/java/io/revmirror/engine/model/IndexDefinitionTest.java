package io.revmirror.engine.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IndexDefinitionTest {
  @ParameterizedTest
  @EnumSource(FieldType.class)
  void failedIndexKeepsItsFieldTypes(FieldType type) {
    IndexSpec spec =
        IndexSpec.of("index", "rows/", IndexField.ofJson("/a"), IndexField.ofJson("/b", type));
    IndexDefinition index = IndexDefinition.ofFailed(1, spec, "cause");
    ByteWriter writer = new ByteWriter();
    index.writeTo(writer);

    assertThat(IndexDefinition.readFrom(new ByteReader(writer.toByteArray()))).isEqualTo(index);
  }
}

package io.revmirror.engine.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Mutations;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PrefixCatalogFuzzTest {
  @Test
  void mutatedCarrierIsRejectedOrHasStableEntries() {
    byte[] prefix = Keys.fromString("a/");
    SchemaDefinition.Check check =
        new SchemaDefinition.Check(7, "false", true, prefix, 3, List.of("key a/1"));
    ByteWriter writer = new ByteWriter();
    PrefixCatalog.encodeCarrier(
            List.of(
                PrefixEntry.ofKeyspace(prefix),
                new SchemaDefinition(
                        prefix, Optional.of("true"), Optional.of(check), false, Optional.of(check))
                    .toEntry()))
        .writeTo(writer);

    Mutations.assertRejectedOrAccepted(
        writer.toByteArray(),
        bytes -> {
          IndexDefinition carrier = IndexDefinition.readFrom(new ByteReader(bytes));
          PrefixCatalog catalog = new PrefixCatalog(PrefixCatalog.decodeCarrier(carrier));
          assertThat(PrefixCatalog.decodeCarrier(PrefixCatalog.encodeCarrier(catalog.entries())))
              .isEqualTo(catalog.entries());
          for (SchemaDefinition schema : SchemaDefinition.listDefinitions(catalog)) {
            assertThat(SchemaDefinition.fromEntry(schema.toEntry())).isEqualTo(schema);
          }
        });
  }
}

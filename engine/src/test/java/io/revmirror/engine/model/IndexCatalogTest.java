package io.revmirror.engine.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import org.junit.jupiter.api.Test;

class IndexCatalogTest {
  private static final int MAX_TREE_COUNT_OF_050 = 512;

  /** A known issue: journal/prefix-catalog.md. */
  @Test
  void largestCatalogFitsAManifestOf050() {
    IndexCatalog catalog =
        IndexCatalog.EMPTY.withPrefixEntry(PrefixEntry.ofKeyspace(new byte[] {'a'}));
    for (int id = 1; id <= Limits.MAX_INDEX_COUNT; id++) {
      IndexSpec spec =
          IndexSpec.of("index" + id, "", IndexField.ofJson("/a"), IndexField.ofJson("/b"));
      catalog = catalog.withIndex(IndexDefinition.ofReady(id, spec));
    }
    ByteWriter writer = new ByteWriter();
    catalog.writeTreesTo(writer);
    byte[] bytes = writer.toByteArray();
    int treeCount = new ByteReader(bytes).readVarInt();

    assertThat(IndexCatalog.readTreesFrom(new ByteReader(bytes))).isEqualTo(catalog);
    ExpectedFailure.assertFails(
        "513", () -> assertThat(treeCount).isLessThanOrEqualTo(MAX_TREE_COUNT_OF_050));
  }
}

package io.revmirror.engine.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IndexCatalogTest {
  private static final int MAX_TREE_COUNT_OF_050 = 512;

  @Test
  void definitionsAndTreesStayInOrderOfIdWhenOneIsAddedOrReplaced() {
    IndexSpec single = IndexSpec.of("single", "", IndexField.ofJson("/a"));
    IndexSpec pair = IndexSpec.of("pair", "", IndexField.ofJson("/a"), IndexField.ofJson("/b"));
    IndexDefinition failed = IndexDefinition.ofFailed(3, pair, "invalid row");
    IndexCatalog catalog =
        IndexCatalog.EMPTY
            .withIndex(IndexDefinition.ofReady(5, single))
            .withIndex(IndexDefinition.ofReady(1, pair))
            .withIndex(IndexDefinition.ofBuilding(3, pair, new byte[0]))
            .withIndex(failed);

    assertThat(catalog.definitions())
        .containsExactly(
            IndexDefinition.ofReady(1, pair), failed, IndexDefinition.ofReady(5, single));
    assertThat(catalog.nextIndexId()).isEqualTo(6);
    assertThat(IndexTrees.listTreeIds(catalog)).containsExactly(1, 5, IndexTrees.getNullTreeId(1));
  }

  @Test
  void indexNameHasOnlyAsciiLettersDigitsAndThreeOtherCharacters() {
    List<String> names = new ArrayList<>(List.of("", "a".repeat(128), "a".repeat(129)));
    for (char character = 0; character < 0x700; character++) {
      names.add("a" + character);
    }
    for (String name : names) {
      Throwable failure = catchThrowable(() -> IndexSpec.of(name, "", IndexField.ofJson("/a")));

      assertThat(failure == null).as(name).isEqualTo(name.matches("[A-Za-z0-9_.-]{1,128}"));
    }
  }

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

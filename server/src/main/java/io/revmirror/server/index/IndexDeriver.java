package io.revmirror.server.index;

import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives the members of one index from rows.
 *
 * <p>Invariant: at every revision an index holds exactly the members of its <em>indexed</em> rows.
 * Those are all rows under its prefix if it is ready, the rows below the backfill cursor if it is
 * building, and none if it has failed. A write can therefore compute the members to remove from the
 * row's old value alone.
 */
public final class IndexDeriver {
  private final IndexDefinition index;
  private final IndexKeyExtractor extractor;

  public IndexDeriver(IndexDefinition index) {
    this.index = index;
    this.extractor = new IndexKeyExtractor(index.spec());
  }

  public static List<IndexDeriver> createDerivers(IndexCatalog catalog) {
    return catalog.definitions().stream().map(IndexDeriver::new).toList();
  }

  /** Returns the sorted index keys of {@code row}, whether or not it is indexed yet. */
  public List<byte[]> extractIndexKeys(@Nullable StoredRow row) {
    return row == null ? List.of() : extractor.extractIndexKeys(row.key(), row.value());
  }

  /**
   * Emits the member changes for replacing {@code oldRow} with {@code newRow}, where null is an
   * absent row. An entry that both rows belong to does not change.
   *
   * @throws InvalidValueException if the index cannot interpret {@code newRow}, even if the
   *     backfill has yet to reach it
   */
  public void deriveChanges(
      byte[] key,
      @Nullable StoredRow oldRow,
      @Nullable StoredRow newRow,
      Consumer<MemberChange> sink) {
    if (!index.spec().coversKey(key) || index.state() == IndexState.FAILED) {
      return;
    }
    List<byte[]> newKeys = extractIndexKeys(newRow);
    if (isIndexed(key)) {
      List<byte[]> oldKeys =
          oldRow == null ? List.of() : extractor.extractAcceptedIndexKeys(key, oldRow.value());
      emitDifference(oldKeys, newKeys, key, -1, sink);
      emitDifference(newKeys, oldKeys, key, 1, sink);
    }
  }

  /** Returns whether a row under the index's prefix is indexed. */
  boolean isIndexed(byte[] key) {
    return switch (index.state()) {
      case READY -> true;
      case BUILDING -> Keys.ORDER.compare(key, index.backfillCursor()) < 0;
      case FAILED -> false;
    };
  }

  private void emitDifference(
      List<byte[]> indexKeys,
      List<byte[]> excludedKeys,
      byte[] key,
      int delta,
      Consumer<MemberChange> sink) {
    for (byte[] indexKey : indexKeys) {
      if (Collections.binarySearch(excludedKeys, indexKey, Keys.ORDER) < 0) {
        sink.accept(new MemberChange(index, indexKey, key, delta));
      }
    }
  }
}

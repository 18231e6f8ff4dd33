package io.revmirror.server.index;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.List;

/** Derives every index of a view again from its rows and compares it with the stored entries. */
public final class IndexVerifier {
  private static final int MAX_REPORTED_ROWS = 10;

  private final EngineView view;
  private final IndexDefinition index;
  private final RowParser parser;
  private final IndexKeyExtractor extractor;
  private final List<String> mismatches = new ArrayList<>();
  private long expectedEntryCount;

  private IndexVerifier(EngineView view, IndexDefinition index) {
    this.view = view;
    this.index = index;
    this.parser = new RowParser(List.of(index.spec()));
    this.extractor = new IndexKeyExtractor(index);
  }

  /** Describes the first mismatches of each index. Reads all rows, so run it on a worker thread. */
  public static List<String> findMismatches(EngineView view) {
    return view.getCatalog().definitions().stream()
        .flatMap(index -> new IndexVerifier(view, index).verifyIndex().stream())
        .toList();
  }

  private List<String> verifyIndex() {
    view.scanRows(KeyRange.ofPrefix(index.spec().keyPrefix()), false, this::verifyRow);
    long entryCount = view.countIndex(index.id(), KeyRange.ALL);
    if (mismatches.isEmpty() && entryCount != expectedEntryCount) {
      mismatches.add(
          "index %s has %d members, expected %d"
              .formatted(index.spec().name(), entryCount, expectedEntryCount));
    }
    return mismatches;
  }

  private boolean verifyRow(StoredRow row) {
    if (!index.hasIndexed(row.key())) {
      return false;
    }
    try {
      for (byte[] indexKey : extractor.extractStoredKeys(parser.openNewRow(row))) {
        expectedEntryCount++;
        if (view.countIndex(index.id(), KeyRange.ofKey(Keys.concat(indexKey, row.key()))) != 1) {
          mismatches.add(
              "index %s lacks key %s in entry %s"
                  .formatted(
                      index.spec().name(),
                      Keys.toDisplayString(row.key()),
                      IndexKeyBuilder.decodeValues(index.spec(), indexKey)));
          break;
        }
      }
    } catch (InvalidValueException e) {
      mismatches.add(String.valueOf(e.getMessage()));
    }
    return mismatches.size() < MAX_REPORTED_ROWS;
  }
}

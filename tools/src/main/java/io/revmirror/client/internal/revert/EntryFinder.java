package io.revmirror.client.internal.revert;

import io.revmirror.client.history.model.IndexEntry;
import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexKeyBuilder;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.NullEncoding;
import io.revmirror.engine.model.StoredRow;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the entries of one index for the values of a row. A null value has none. */
final class EntryFinder {
  private final IndexSpec spec;
  private final IndexKeyExtractor extractor;
  private final RowParser parser;

  EntryFinder(IndexDefinition index) {
    spec = index.spec();
    extractor = new IndexKeyExtractor(index);
    parser = new RowParser(List.of(spec));
  }

  /** Returns the entries that no other row may have if the index is unique. */
  List<ByteBuffer> findUniqueEntries(byte[] key, byte @Nullable [] value) {
    return findIndexKeys(key, value).stream()
        .filter(indexKey -> !NullEncoding.hasNullField(spec, indexKey))
        .map(ByteBuffer::wrap)
        .toList();
  }

  /** Returns the entries that {@code restore} adds its row to. */
  Stream<IndexEntry> findJoinedEntries(RowRestore restore) {
    List<byte[]> currentKeys = findIndexKeys(restore.row.key, restore.expectedValue);
    return findIndexKeys(restore.row.key, restore.targetValue).stream()
        .filter(indexKey -> Collections.binarySearch(currentKeys, indexKey, Keys.ORDER) < 0)
        .map(indexKey -> new IndexEntry(spec.name(), IndexKeyBuilder.decodeValues(spec, indexKey)));
  }

  /** Returns sorted keys. */
  private List<byte[]> findIndexKeys(byte[] key, byte @Nullable [] value) {
    if (value == null || !Keys.hasPrefix(key, spec.keyPrefix())) {
      return List.of();
    }
    try {
      return extractor.extractNewKeys(parser.openNewRow(new StoredRow(key, value, 1, 1, 1)));
    } catch (InvalidValueException _) {
      return List.of(); // The store rejects this value, and the row is then reported.
    }
  }
}

package io.revmirror.server.index;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.IndexKeyList;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.extract.ParsedRow;
import io.revmirror.engine.extract.ProductListener;
import io.revmirror.engine.extract.RowParser;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.schema.RowSchemas;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the entry changes of all indexes from a row change, parsing each value at most once.
 * Thread-safe.
 *
 * <p>Invariant: at every revision an index holds exactly the {@linkplain
 * IndexKeyExtractor#extractStoredKeys stored keys} of the rows that it {@linkplain
 * IndexDefinition#hasIndexed has indexed}. A write can therefore compute the entries to remove from
 * the definition and the old row alone.
 */
public final class IndexDeriver {
  /** Counted for each change on top of its key and value: its type, lengths and row counters. */
  public static final int CHANGE_OVERHEAD_BYTES = 8;

  /** The indexes that cover every key with {@code keyPrefix}. */
  private record IndexGroup(
      byte[] keyPrefix,
      List<IndexKeyExtractor> extractors,
      AtomicReference<@Nullable RowParser> cachedParser) {
    /** Creates it at its first use, since nested prefixes multiply that work. */
    RowParser parser() {
      RowParser parser = cachedParser.get();
      if (parser == null) {
        parser = RowParser.fromExtractors(extractors);
        cachedParser.set(parser);
      }
      return parser;
    }
  }

  /** Descending by prefix, so the first group that matches a key has all of its indexes. */
  private final List<IndexGroup> groups = new ArrayList<>();

  private final Map<IndexSpec, IndexKeyExtractor> extractorsBySpec = new LinkedHashMap<>();

  private final IndexCatalog catalog;
  private final RowSchemas schemas;

  public IndexDeriver(IndexCatalog catalog) {
    this(catalog, new RowSchemas(catalog.prefixes()), Map.of(), List.of());
  }

  private IndexDeriver(
      IndexCatalog catalog,
      RowSchemas schemas,
      Map<IndexSpec, IndexKeyExtractor> earlierExtractors,
      List<IndexGroup> earlierGroups) {
    this.catalog = catalog;
    this.schemas = schemas;
    Set<byte[]> keyPrefixes = new TreeSet<>(Keys.ORDER.reversed());
    for (IndexDefinition index : catalog.definitions()) {
      if (index.state() != IndexState.FAILED) {
        IndexKeyExtractor earlier = earlierExtractors.get(index.spec());
        extractorsBySpec.put(
            index.spec(),
            earlier != null ? earlier.withDefinition(index) : new IndexKeyExtractor(index));
        keyPrefixes.add(index.spec().keyPrefix());
      }
    }
    List<IndexSpec> changedSpecs =
        Stream.concat(
                extractorsBySpec.keySet().stream()
                    .filter(spec -> !earlierExtractors.containsKey(spec)),
                earlierExtractors.keySet().stream()
                    .filter(spec -> !extractorsBySpec.containsKey(spec)))
            .toList();
    Map<byte[], AtomicReference<@Nullable RowParser>> earlierParsers = new TreeMap<>(Keys.ORDER);
    earlierGroups.forEach(group -> earlierParsers.put(group.keyPrefix(), group.cachedParser()));
    for (byte[] keyPrefix : keyPrefixes) {
      List<IndexKeyExtractor> covering =
          extractorsBySpec.values().stream()
              .filter(extractor -> extractor.getIndex().spec().coversKey(keyPrefix))
              .toList();
      AtomicReference<@Nullable RowParser> parser =
          changedSpecs.stream().anyMatch(spec -> spec.coversKey(keyPrefix))
              ? new AtomicReference<>()
              : requireNonNull(earlierParsers.get(keyPrefix));
      groups.add(new IndexGroup(keyPrefix, covering, parser));
    }
  }

  /**
   * Returns the deriver for {@code catalog}. It compiles only the pointers of new indexes, and
   * keeps the parser of each prefix whose indexes are the same.
   */
  public IndexDeriver withCatalog(IndexCatalog catalog) {
    return new IndexDeriver(
        catalog, schemas.withCatalog(catalog.prefixes()), extractorsBySpec, groups);
  }

  public IndexCatalog getCatalog() {
    return catalog;
  }

  public RowSchemas getSchemas() {
    return schemas;
  }

  /** Returns the number of indexes that cover {@code key}. */
  public int countIndexes(byte[] key) {
    IndexGroup group = findGroup(key);
    return group == null ? 0 : group.extractors().size();
  }

  /**
   * Emits the entry changes for replacing {@code oldRow} with {@code newRow}, where null is an
   * absent row. An entry that both rows belong to does not change: if its index is ready, it goes
   * to {@code updateSink}.
   *
   * @param sizeCheck receives the old and new keys of each index before they are built, and may
   *     throw
   * @throws InvalidValueException if an index cannot interpret {@code newRow}, even if its backfill
   *     has yet to reach the key, or if its entries grow beyond {@link Limits#MAX_ROW_ENTRY_BYTES}
   */
  public void deriveChanges(
      byte[] key,
      @Nullable StoredRow oldRow,
      @Nullable StoredRow newRow,
      Consumer<IndexEntryChange> sink,
      Consumer<IndexEntryChange> updateSink,
      ProductListener listener,
      BiConsumer<IndexKeyList, IndexKeyList> sizeCheck) {
    IndexGroup group = findGroup(key);
    if (group == null) {
      return;
    }
    ParsedRow oldParsed = oldRow == null ? null : group.parser().openIndexedRow(oldRow, listener);
    ParsedRow newParsed = newRow == null ? null : group.parser().openNewRow(newRow, listener);
    long maxEntryBytes = 0;
    for (IndexKeyExtractor extractor : group.extractors()) {
      IndexDefinition index = extractor.getIndex();
      IndexKeyList newKeys =
          newParsed == null ? IndexKeyList.createEmpty() : extractor.extractNewKeys(newParsed);
      if (index.hasIndexed(key)) {
        IndexKeyList oldKeys =
            oldParsed == null ? IndexKeyList.createEmpty() : extractor.extractStoredKeys(oldParsed);
        sizeCheck.accept(oldKeys, newKeys);
        maxEntryBytes += newKeys.getMaxBytes(CHANGE_OVERHEAD_BYTES);
        emitDifference(index, oldKeys, newKeys, key, -1, sink);
        for (byte[] indexKey : newKeys) {
          if (Collections.binarySearch(oldKeys, indexKey, Keys.ORDER) < 0) {
            sink.accept(new IndexEntryChange(index, indexKey, key, 1));
          } else if (index.isReady()) {
            updateSink.accept(new IndexEntryChange(index, indexKey, key, 0));
          }
        }
      }
    }
    if (maxEntryBytes > Limits.MAX_ROW_ENTRY_BYTES && newRow != null) {
      requireDeletableRow(oldRow, newRow);
    }
  }

  /**
   * A row that an earlier release let exceed the limit can still get entries, such as an expiry
   * time, unless its deletion would then start to need the rebuild of an index.
   */
  private void requireDeletableRow(@Nullable StoredRow oldRow, StoredRow newRow) {
    long oldBytes = oldRow == null ? 0 : countEntryBytes(oldRow);
    long newBytes = countEntryBytes(newRow);
    if (oldBytes <= Limits.MAX_ROW_ENTRY_BYTES
        || (oldBytes <= Limits.MAX_DELETION_COMMIT_BYTES
            && newBytes > Limits.MAX_DELETION_COMMIT_BYTES)) {
      requireEntryBytes(newRow.key(), newBytes);
    }
  }

  /** Returns the bytes of the entries of {@code row} in each index that has indexed it. */
  public Map<IndexDefinition, Long> countEntryBytesByIndex(StoredRow row) {
    Map<IndexDefinition, Long> bytesByIndex = new LinkedHashMap<>();
    IndexGroup group = findGroup(row.key());
    if (group != null) {
      ParsedRow parsed = group.parser().openIndexedRow(row);
      for (IndexKeyExtractor extractor : group.extractors()) {
        if (extractor.getIndex().hasIndexed(row.key())) {
          bytesByIndex.put(
              extractor.getIndex(),
              extractor
                  .extractStoredKeys(parsed)
                  .countBytes(row.key().length, CHANGE_OVERHEAD_BYTES));
        }
      }
    }
    return bytesByIndex;
  }

  /** Returns the sum of {@link #countEntryBytesByIndex}. */
  public long countEntryBytes(StoredRow row) {
    return countEntryBytesByIndex(row).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Throws an {@link InvalidValueException} if no row may have {@code entryBytes} of entries. */
  public static void requireEntryBytes(byte[] key, long entryBytes) {
    if (entryBytes > Limits.MAX_ROW_ENTRY_BYTES) {
      throw new InvalidValueException(
          "the entries of key %s in all indexes have %d bytes, limit %d"
              .formatted(Keys.toDisplayString(key), entryBytes, Limits.MAX_ROW_ENTRY_BYTES));
    }
  }

  /** Emits a change for each of {@code indexKeys} that the sorted {@code excludedKeys} lack. */
  public static void emitDifference(
      IndexDefinition index,
      List<byte[]> indexKeys,
      List<byte[]> excludedKeys,
      byte[] key,
      int delta,
      Consumer<IndexEntryChange> sink) {
    for (byte[] indexKey : indexKeys) {
      if (Collections.binarySearch(excludedKeys, indexKey, Keys.ORDER) < 0) {
        sink.accept(new IndexEntryChange(index, indexKey, key, delta));
      }
    }
  }

  private @Nullable IndexGroup findGroup(byte[] key) {
    for (IndexGroup group : groups) {
      if (Keys.hasPrefix(key, group.keyPrefix())) {
        return group;
      }
    }
    return null;
  }
}

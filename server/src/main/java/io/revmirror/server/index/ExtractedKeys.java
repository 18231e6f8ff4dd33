package io.revmirror.server.index;

import io.revmirror.engine.extract.IndexKeyExtractor;
import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.Write;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The index keys of a large commit's puts, extracted on a client loop to spare the core loop.
 *
 * <p>This is only a cache of a pure function. An entry applies to the very same key and value
 * arrays, and to an index id, whose specification never changes. The core loop extracts whatever is
 * missing, and so reports every error itself.
 */
public final class ExtractedKeys {
  public static final ExtractedKeys NONE = new ExtractedKeys();

  private static final int MIN_WRITE_COUNT = 32;

  /** Bounds the time taken from the client loop, which also serves streams. */
  private static final int MAX_PARSED_BYTES = 256 << 10;

  /** The nominal heap size of an index key beyond its bytes. */
  private static final int KEY_OVERHEAD_BYTES = 64;

  private static final int MAX_STORED_BYTES_PER_WRITE = 512;

  private record Entry(byte[] value, List<byte[]> indexKeys) {}

  private final Map<Integer, IdentityHashMap<byte[], Entry>> entriesByIndexId = new HashMap<>();
  private long parsedBytes;
  private long storedBytes;

  private ExtractedKeys() {}

  /** Extracts keys for the indexes of a committed {@code catalog}, which may be outdated. */
  public static ExtractedKeys extractKeys(List<Write> writes, Supplier<IndexCatalog> catalog) {
    if (writes.size() < MIN_WRITE_COUNT) {
      return NONE;
    }
    ExtractedKeys extracted = new ExtractedKeys();
    try {
      for (IndexDefinition index : catalog.get().definitions()) {
        if (!extracted.tryAddIndex(index, writes)) {
          break;
        }
      }
    } catch (InvalidValueException e) {
      return NONE;
    }
    return extracted;
  }

  /** Returns the sorted index keys of {@code row}, or null if they were not extracted. */
  @SuppressWarnings("ReferenceEquality") // Identity spares comparing the whole value.
  @Nullable List<byte[]> findKeys(int indexId, StoredRow row) {
    IdentityHashMap<byte[], Entry> entries = entriesByIndexId.get(indexId);
    Entry entry = entries == null ? null : entries.get(row.key());
    return entry != null && entry.value() == row.value() ? entry.indexKeys() : null;
  }

  /** Returns false once a bound is reached. */
  private boolean tryAddIndex(IndexDefinition index, List<Write> writes) {
    IndexKeyExtractor extractor = new IndexKeyExtractor(index.spec());
    for (Write write : writes) {
      if (write instanceof Write.Put(byte[] key, byte[] value) && index.spec().coversKey(key)) {
        parsedBytes += (long) key.length + value.length;
        if (parsedBytes > MAX_PARSED_BYTES) {
          return false;
        }
        List<byte[]> indexKeys = extractor.extractIndexKeys(key, value);
        indexKeys.forEach(indexKey -> storedBytes += (long) KEY_OVERHEAD_BYTES + indexKey.length);
        if (storedBytes > (long) MAX_STORED_BYTES_PER_WRITE * writes.size()) {
          return false;
        }
        entriesByIndexId
            .computeIfAbsent(index.id(), _ -> new IdentityHashMap<>())
            .put(key, new Entry(value, indexKeys));
      }
    }
    return true;
  }
}

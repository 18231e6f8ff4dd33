package io.revmirror.engine.store;

import io.revmirror.engine.Engine;
import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.compress.CompressionPolicy;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.memory.NativeRegions;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.store.ChunkImporter.ImportedChunk;
import io.revmirror.engine.tree.TreeCursor;
import io.revmirror.engine.tree.TreeLoader;
import java.util.Arrays;
import java.util.Deque;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Builds an engine from sorted chunks that arrive in any order, on any number of threads.
 *
 * <p>A row's id is its rank, so a chunk of index entries needs nothing from the chunks of rows.
 * Each thread borrows a {@link ChunkImporter} with its own allocator. Threads share only the hash
 * table, which is presized and filled by compare-and-set, and disjoint parts of the other tables.
 */
public final class StateImporter {
  private final EngineMemory memory;
  private final long revision;
  private final int rowCount;
  private final @Nullable CodedSection codedSection;

  /** An off-heap long array: by row id, the digest's hash of the row's key. */
  private final long keyHashTable;

  private final Deque<ChunkImporter> idleImporters = new ConcurrentLinkedDeque<>();
  private final Map<Integer, ImportedChunk> chunksByIndex = new ConcurrentSkipListMap<>();
  private final AtomicInteger importedRowCount = new AtomicInteger();

  /** Filled in parallel for chunks of members that arrive after all rows, as most do. */
  private final Map<Integer, Long> memberDigestsByChunk = new ConcurrentSkipListMap<>();

  private boolean isEngineBuilt;

  /**
   * Creates an importer that trains symbol tables on the importing threads.
   *
   * @param codedSection null unless the snapshot is coded, in which case no digest is computed
   */
  public StateImporter(
      long revision,
      int rowCount,
      CompressionPolicy compression,
      @Nullable CodedSection codedSection) {
    this.revision = revision;
    this.rowCount = rowCount;
    this.codedSection = codedSection;
    memory = EngineMemory.create(rowCount);
    memory.learner().setPolicy(compression, Runnable::run);
    if (codedSection != null) {
      memory.learner().restoreTables(codedSection.tables());
    }
    keyHashTable = NativeRegions.allocateRegion(getKeyHashTableBytes());
  }

  /** Imports the entries that {@code decoder} adds. Thread-safe; a failure is final. */
  public void importChunk(int chunkIndex, int space, Consumer<ChunkImporter> decoder) {
    ChunkImporter idleImporter = idleImporters.pollFirst();
    ChunkImporter importer = idleImporter != null ? idleImporter : new ChunkImporter(this, memory);
    try {
      decoder.accept(importer);
      ImportedChunk chunk = importer.finishChunk(space);
      chunksByIndex.put(chunkIndex, chunk);
      if (space == Keys.ROW_SPACE) {
        importedRowCount.addAndGet(chunk.countEntries());
      } else if (codedSection == null && importedRowCount.get() == rowCount) {
        memberDigestsByChunk.put(chunkIndex, computeMemberDigest(chunk));
      }
    } finally {
      idleImporters.addFirst(importer);
    }
  }

  /**
   * Returns the engine, once every chunk has been imported.
   *
   * @param keyspaces those at whose bounds the chunks end
   * @param keyspaceOfChunk maps the index of a chunk to an index in {@code keyspaces}, or to none
   * @throws MalformedDataException if the entries do not have {@code expectedDigest}
   */
  public Engine buildEngine(
      long historyHash,
      IndexCatalog catalog,
      long expectedDigest,
      Scope keyspaces,
      IntUnaryOperator keyspaceOfChunk) {
    mergeAllocators();
    memory.hashTable().finishLoad();
    var rows =
        new StateWriter.InitialRows(
            buildTree(Keys.ROW_SPACE),
            computeDigest(Keys.ROW_SPACE),
            chunksByIndex.values().stream().mapToLong(ImportedChunk::dataBytes).sum());
    StateWriter writer = new StateWriter(memory, rows, catalog, revision, historyHash);
    IndexWriter indexes = writer.getIndexes();
    for (int indexId : indexes.getIndexIds()) {
      indexes.setInitialTree(indexId, buildTree(indexId), computeDigest(indexId));
    }
    long digest = writer.getDigest();
    if (digest != expectedDigest) {
      throw new MalformedDataException(
          "snapshot of revision %d has digest %016x, expected %016x"
              .formatted(revision, digest, expectedDigest));
    }
    recordKeyspaceDigests(writer.getKeyspaces().captureDigests(), keyspaces, keyspaceOfChunk);
    isEngineBuilt = true;
    return new OffHeapEngine(memory, writer);
  }

  /** Frees all that the engine has not taken over. Must be called exactly once, last. */
  public void freeMemory() {
    NativeRegions.freeRegion(keyHashTable, getKeyHashTableBytes());
    if (!isEngineBuilt) {
      mergeAllocators();
      memory.createReleaser().run();
    }
    chunksByIndex.clear();
  }

  int getRowCount() {
    return rowCount;
  }

  long getRevision() {
    return revision;
  }

  void recordKeyHash(int rowId, long keyHash) {
    if (codedSection == null) {
      NativeMemory.putLong(getKeyHashAddress(rowId), keyHash);
    }
  }

  private long getKeyHashTableBytes() {
    return codedSection == null ? (long) rowCount * Long.BYTES : 0;
  }

  private long getKeyHashAddress(int rowId) {
    return keyHashTable + (long) rowId * Long.BYTES;
  }

  private void recordKeyspaceDigests(
      KeyspaceDigests target, Scope keyspaces, IntUnaryOperator keyspaceOfChunk) {
    long[] rowDigests = new long[keyspaces.getPrefixCount()];
    chunksByIndex.forEach(
        (chunkIndex, chunk) -> {
          int keyspaceIndex = keyspaceOfChunk.applyAsInt(chunkIndex);
          if (keyspaceIndex != Scope.NOT_FOUND) {
            rowDigests[keyspaceIndex] += chunk.rowDigest();
          }
        });
    for (int index = 0; index < rowDigests.length; index++) {
      target.recordRowDigest(keyspaces.getPrefix(index), rowDigests[index]);
    }
  }

  private void mergeAllocators() {
    idleImporters.forEach(ChunkImporter::mergeAllocators);
    idleImporters.clear();
  }

  private long buildTree(int space) {
    long[] leaves =
        chunksByIndex.values().stream()
            .filter(chunk -> chunk.space() == space)
            .flatMapToLong(chunk -> Arrays.stream(chunk.leaves()))
            .toArray();
    return new TreeLoader(memory.allocator()).buildTree(leaves, memory.rowIds());
  }

  private long computeDigest(int space) {
    if (codedSection != null) {
      return codedSection.getDigest(space);
    }
    if (space == Keys.ROW_SPACE) {
      return chunksByIndex.values().stream().mapToLong(ImportedChunk::rowDigest).sum();
    }
    long digest = 0;
    for (Map.Entry<Integer, ImportedChunk> entry : chunksByIndex.entrySet()) {
      ImportedChunk chunk = entry.getValue();
      if (chunk.space() == space) {
        digest +=
            memberDigestsByChunk.computeIfAbsent(entry.getKey(), _ -> computeMemberDigest(chunk));
      }
    }
    return digest;
  }

  private long computeMemberDigest(ImportedChunk chunk) {
    long digest = 0;
    for (long leaf : chunk.leaves()) {
      TreeCursor cursor =
          TreeCursor.openAtRank(leaf, 0).enablePrefetching(keyHashTable, Long.BYTES);
      while (cursor.getRemainingCount() > 0) {
        long keyHash = NativeMemory.getLong(getKeyHashAddress(cursor.nextRowId()));
        long indexKeyHash = Digests.hashBytes(cursor.getIndexKey());
        digest += Digests.computeMemberTerm(chunk.space(), indexKeyHash, keyHash);
      }
    }
    return digest;
  }
}

package io.revmirror.engine.store;

import static io.revmirror.engine.memory.NativeMemory.CACHE_LINE_BYTES;
import static io.revmirror.engine.memory.NativeMemory.NULL;

import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.reclaim.GarbageKind;
import io.revmirror.engine.row.RowBuffer;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.row.RowVersion;

/**
 * Copies row versions out of the evacuating regions, and recodes those of evicted symbol tables,
 * during one pass of the {@link Compactor}. It also codes {@link DeferredRows}.
 *
 * <p>A copy has the content and the link of its original, which is retired like a superseded
 * version. A reader may therefore follow either of them, whichever revision it reads.
 */
final class VersionRelocator {
  private static final int MAX_STEP_IDS = 2048;
  private static final int MAX_STEP_VERSIONS = 64;
  private static final int MAX_STEP_DEFERRED_ROWS = 32;
  private static final int MAX_STEP_BYTES = 32 << 10;

  /** Recoding a byte takes about as long as copying this many. */
  private static final int RECODING_COST_FACTOR = 4;

  /** A version with more successors stays in place until the row history drops it. */
  private static final int MAX_SUCCESSOR_COUNT = 1024;

  private final EngineMemory memory;
  private final long[] versions = new long[MAX_STEP_VERSIONS];
  private final long[] hashes = new long[MAX_STEP_VERSIONS];
  private final RowBuffer rowBuffer;
  private final long evictedTables;
  private int nextRowId;
  private int stepBytes;

  /** {@code evictedTables} has a bit for each table id. */
  VersionRelocator(EngineMemory memory, long evictedTables) {
    this.memory = memory;
    this.evictedTables = evictedTables;
    rowBuffer = new RowBuffer(memory.tables());
  }

  /** Handles the present rows of the next ids, and returns whether ids remain. */
  boolean relocatePresentRows() {
    int versionCount = collectVersions();
    beginStep(versionCount);
    for (int index = 0; index < versionCount; index++) {
      long version = versions[index];
      if (stepBytes >= MAX_STEP_BYTES) {
        nextRowId = RowVersion.getRowId(version);
        break;
      }
      // A tombstone belongs to a queue, which holds its address.
      if (RowVersion.isPresent(version)) {
        memory.linkVersion(hashes[index], version, replaceByCopy(version));
      }
    }
    return nextRowId < memory.rowIds().getRowIdLimit();
  }

  /** Codes the next rows whose coding was deferred. */
  void encodeDeferredRows() {
    int versionCount = memory.deferredRows().findNextRowIds(versions, MAX_STEP_DEFERRED_ROWS);
    memory.rowIds().resolveVersions(versions, versionCount);
    beginStep(versionCount);
    for (int index = 0; index < versionCount && stepBytes < MAX_STEP_BYTES; index++) {
      long version = versions[index];
      boolean _ = memory.deferredRows().removeVersion(version);
      memory.linkVersion(hashes[index], version, retireOriginal(version, recodeVersion(version)));
    }
  }

  /** Handles the next versions of the row history, and returns whether any remain. */
  boolean relocateHistory() {
    for (stepBytes = 0; stepBytes < MAX_STEP_BYTES; stepBytes += CACHE_LINE_BYTES) {
      if (!memory.history().relocateNextVersion(this::relocateHistoricalVersion)) {
        return false;
      }
    }
    return true;
  }

  private void beginStep(int versionCount) {
    for (int index = 0; index < versionCount; index++) {
      memory.hashTable().prefetchVersion(versions[index]);
    }
    for (int index = 0; index < versionCount; index++) {
      hashes[index] = memory.hashTable().hashKeyOf(versions[index]);
    }
    for (int index = 0; index < versionCount; index++) {
      memory.hashTable().prefetchSlot(hashes[index]);
    }
    stepBytes = 0;
  }

  private int collectVersions() {
    int versionCount = 0;
    // Finding the table of a row costs a cache miss.
    int maxIdCount = evictedTables == 0 ? MAX_STEP_IDS : MAX_STEP_VERSIONS;
    int endId = Math.min(memory.rowIds().getRowIdLimit(), nextRowId + maxIdCount);
    for (; nextRowId < endId && versionCount < MAX_STEP_VERSIONS; nextRowId++) {
      long version = memory.rowIds().findNewestVersion(nextRowId);
      if (version != NULL
          && (memory.rowAllocator().isEvacuating(version) || hasEvictedTable(version))) {
        versions[versionCount++] = version;
      }
    }
    return versionCount;
  }

  private long relocateHistoricalVersion(long version) {
    if (!memory.rowAllocator().isEvacuating(version)) {
      return version;
    }
    long successor = NULL;
    long current = memory.rowIds().findNewestVersion(RowVersion.getRowId(version));
    for (int count = 0; current != NULL && current != version; count++) {
      if (count == MAX_SUCCESSOR_COUNT) {
        return version;
      }
      stepBytes += CACHE_LINE_BYTES;
      successor = current;
      current = RowVersion.findPreviousVersion(current, memory.history().getLowerBoundRevision());
    }
    long copy = replaceByCopy(version);
    memory.versionIndex().relocateVersion(version, copy);
    if (current == version && successor == NULL) {
      memory.linkVersion(memory.hashTable().hashKeyOf(version), version, copy);
    } else if (current == version) {
      RowVersion.setPreviousVersion(successor, copy);
    }
    return copy;
  }

  private boolean hasEvictedTable(long version) {
    return evictedTables != 0 && (evictedTables >>> RowVersion.getTableId(version) & 1) != 0;
  }

  private long recodeVersion(long version) {
    RowSlice row = rowBuffer.readVersion(version);
    stepBytes += RECODING_COST_FACTOR * row.valueLength();
    return memory.createVersion(
        row,
        true,
        Digests.computeRowTerm(Digests.hashKey(row), row),
        RowVersion.getRowId(version),
        RowVersion.getPreviousVersion(version));
  }

  private long replaceByCopy(long version) {
    return retireOriginal(
        version, hasEvictedTable(version) ? recodeVersion(version) : memory.copyVersion(version));
  }

  private long retireOriginal(long version, long copy) {
    memory.reclaimer().retireBlock(GarbageKind.ROW_VERSION, version);
    stepBytes += BlockAllocator.getBlockBytes(version);
    return copy;
  }
}

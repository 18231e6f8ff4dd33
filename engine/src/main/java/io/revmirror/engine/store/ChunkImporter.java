package io.revmirror.engine.store;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.compress.TableRegistry;
import io.revmirror.engine.compress.ValueEncoder;
import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.row.RowHashTable;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.row.RowVersion;
import io.revmirror.engine.tree.TreeLoader;
import io.revmirror.engine.tree.TreeNode;
import java.util.Arrays;

/** Turns the entries of one chunk at a time into row versions and leaves, on one thread. */
public final class ChunkImporter {
  private static final byte[] EMPTY_INDEX_KEY = new byte[0];

  /** Hash table insertions are deferred in batches, so that their cache misses overlap. */
  private static final int HASH_BATCH_SIZE = 64;

  private final StateImporter owner;
  private final EngineMemory memory;
  private final BlockAllocator allocator = new BlockAllocator();
  private final BlockAllocator rowAllocator = new BlockAllocator();
  private final TreeLoader treeLoader = new TreeLoader(allocator);
  private final long[] pendingHashes = new long[HASH_BATCH_SIZE];
  private final long[] pendingVersions = new long[HASH_BATCH_SIZE];
  private final long[] tableReferences = new long[TableRegistry.MAX_TABLE_ID + 1];
  private final ValueEncoder encoder;
  private byte[] chunkBuffer = new byte[0];
  private int pendingCount;
  private long previousVersion;
  private long rowDigest;
  private long dataBytes;

  record ImportedChunk(int space, long[] leaves, long rowDigest, long dataBytes) {
    int countEntries() {
      return (int) Arrays.stream(leaves).map(TreeNode::getMemberCount).sum();
    }
  }

  ChunkImporter(StateImporter owner, EngineMemory memory) {
    this.owner = owner;
    this.memory = memory;
    encoder = new ValueEncoder(memory.learner());
  }

  /** Returns a reusable buffer of at least {@code minBytes}, valid until the chunk ends. */
  public byte[] getChunkBuffer(int minBytes) {
    if (chunkBuffer.length < minBytes) {
      chunkBuffer = new byte[minBytes];
    }
    return chunkBuffer;
  }

  /** Adds the row with {@code rank} in key order. */
  public void addRow(RowSlice row, int rank) {
    if (previousVersion != NativeMemory.NULL
        && RowVersion.compareKey(previousVersion, row.buffer(), row.keyOffset(), row.keyLength())
            >= 0) {
      throw new MalformedDataException("the key of row " + rank + " is not above its predecessor");
    }
    long keyHash = Digests.hashKey(row);
    long digestTerm = Digests.computeRowTerm(keyHash, row);
    long version =
        RowVersion.createVersion(
            rowAllocator, row, row.encodeValue(encoder), digestTerm, rank, NativeMemory.NULL);
    tableReferences[RowVersion.getTableId(version)]++;
    previousVersion = version;
    memory.rowIds().setNewestVersion(rank, version);
    treeLoader.appendMember(EMPTY_INDEX_KEY, rank);

    NativeMemory.putLong(owner.getKeyHashAddress(rank), keyHash);
    rowDigest += digestTerm;
    dataBytes += row.getDataBytes();

    pendingHashes[pendingCount] =
        RowHashTable.hashKey(row.buffer(), row.keyOffset(), row.keyLength());
    pendingVersions[pendingCount++] = version;
    if (pendingCount == HASH_BATCH_SIZE) {
      insertPendingVersions();
    }
  }

  /** Adds the next member, whose row has {@code rowRank} in key order. */
  public void addMember(byte[] indexKey, long rowRank) {
    if (rowRank < 0 || rowRank >= owner.getRowCount()) {
      throw new MalformedDataException(
          "an index entry refers to row " + rowRank + " of " + owner.getRowCount());
    }
    treeLoader.appendMember(indexKey, (int) rowRank);
  }

  ImportedChunk finishChunk(int space) {
    insertPendingVersions();
    ImportedChunk chunk = new ImportedChunk(space, treeLoader.finishLeaves(), rowDigest, dataBytes);
    previousVersion = NativeMemory.NULL;
    rowDigest = 0;
    dataBytes = 0;
    return chunk;
  }

  /** Hands all memory over to the engine. Not thread-safe. */
  void mergeAllocators() {
    memory.allocator().mergeFrom(allocator);
    memory.rowAllocator().mergeFrom(rowAllocator);
    for (int tableId = 0; tableId < tableReferences.length; tableId++) {
      memory.tables().addReferences(tableId, tableReferences[tableId]);
    }
  }

  private void insertPendingVersions() {
    RowHashTable hashTable = memory.hashTable();
    int count = pendingCount;
    pendingCount = 0;
    for (int index = 0; index < count; index++) {
      hashTable.prefetchSlot(pendingHashes[index]);
    }
    for (int index = 0; index < count; index++) {
      if (!hashTable.tryLoadVersion(pendingHashes[index], pendingVersions[index])) {
        throw new MalformedDataException("the snapshot's chunks repeat keys");
      }
    }
  }
}

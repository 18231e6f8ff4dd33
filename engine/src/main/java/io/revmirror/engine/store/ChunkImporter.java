package io.revmirror.engine.store;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.engine.compress.CodedValue;
import io.revmirror.engine.compress.TableRegistry;
import io.revmirror.engine.compress.ValueEncoder;
import io.revmirror.engine.memory.BlockAllocator;
import io.revmirror.engine.row.RowSlice;
import io.revmirror.engine.row.VersionRun;
import io.revmirror.engine.tree.TreeLoader;
import io.revmirror.engine.tree.TreeNode;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Turns the entries of one chunk at a time into row versions and leaves, on one thread. */
public final class ChunkImporter {
  private final StateImporter owner;
  private final EngineMemory memory;
  private final BlockAllocator allocator = new BlockAllocator();
  private final BlockAllocator rowAllocator = new BlockAllocator();
  private final TreeLoader treeLoader = new TreeLoader(allocator);
  private final VersionRun run = new VersionRun();
  private final long[] hashes = new long[VersionRun.MAX_VERSION_COUNT];
  private final long[] versions = new long[VersionRun.MAX_VERSION_COUNT];
  private final long[] tableReferences = new long[TableRegistry.MAX_TABLE_ID + 1];
  private final ValueEncoder encoder;
  private byte[] chunkBuffer = new byte[0];
  private boolean hasRows;
  private int lastRank;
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

  /** Adds the row with {@code rank} in key order. The ranks of a chunk are consecutive. */
  public void addRow(RowSlice row, int rank) {
    long keyHash = Digests.hashKey(row);
    long digestTerm = Digests.computeRowTerm(keyHash, row);
    owner.recordKeyHash(rank, keyHash);
    rowDigest += digestTerm;
    dataBytes += row.getDataBytes();
    addVersion(row, row.encodeValue(encoder), digestTerm, rank);
  }

  /** Like {@link #addRow}, for a coded snapshot. {@code digestTerm} matters for a wide value. */
  public void addCodedRow(RowSlice row, CodedValue value, long digestTerm, int rank) {
    memory.tables().requireDecodable(value);
    dataBytes += row.keyLength() + value.getDecodedLength();
    addVersion(row, value, digestTerm, rank);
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
    if (run.getVersionCount() > 0) {
      linkRun();
    }
    ImportedChunk chunk = new ImportedChunk(space, treeLoader.finishLeaves(), rowDigest, dataBytes);
    hasRows = false;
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

  private void addVersion(RowSlice row, @Nullable CodedValue coded, long digestTerm, int rank) {
    if (row.modRevision() > owner.getRevision()) {
      throw new MalformedDataException(
          "a row of the snapshot of revision %d has modRevision %d"
              .formatted(owner.getRevision(), row.modRevision()));
    }
    if (hasRows && run.compareLastKey(row) >= 0) {
      throw new MalformedDataException("the key of row " + rank + " is not above its predecessor");
    }
    run.appendVersion(row, coded, digestTerm, rank);
    tableReferences[coded == null ? TableRegistry.NO_TABLE : coded.getTableId()]++;
    hasRows = true;
    lastRank = rank;
    if (run.isFull()) {
      linkRun();
    }
  }

  /** Takes each step for the whole run, so that cache misses overlap. */
  private void linkRun() {
    int count = run.getVersionCount();
    int firstRank = lastRank + 1 - count;
    run.hashKeys(hashes);
    run.allocateVersions(rowAllocator, versions);
    memory.rowIds().loadVersions(firstRank, versions, count);
    treeLoader.appendRows(firstRank, count);
    if (!memory.hashTable().tryLoadVersions(hashes, versions, count)) {
      throw new MalformedDataException("the snapshot's chunks repeat keys");
    }
  }
}

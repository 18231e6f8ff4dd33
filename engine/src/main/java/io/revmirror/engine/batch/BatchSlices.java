package io.revmirror.engine.batch;

import static io.revmirror.engine.batch.BatchSlicer.EVERY_KEYSPACE;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.HistoryHashMask;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.TransactionId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One batch cut into <em>slices</em>: runs of consecutive changes of one commit and one keyspace. A
 * projection copies the slices of a scope, and nothing else of the batch. Thread-safe.
 */
final class BatchSlices {

  /** Beyond this multiple of the batch's size, further projections are encoded for each caller. */
  private static final int MAX_CACHED_SIZE_RATIO = 2;

  // The fields of a slice in the array.
  private static final int COMMIT_INDEX = 0;
  private static final int KEYSPACE_INDEX = 1;
  private static final int START_OFFSET = 2;
  private static final int END_OFFSET = 3;
  private static final int FIELD_COUNT = 4;

  private final ChangeBatch batch;
  private final Scope keyspaces;
  private final BitSet changedKeyspaces = new BitSet();
  private final Map<BitSet, ChangeBatch> projectionsByKeyspaces = new HashMap<>();
  private int[] slices = new int[8 * FIELD_COUNT];
  private int slicesEnd;
  private boolean dropsIndex;
  private long cachedBytes;

  BatchSlices(ChangeBatch batch, BatchSlicer baseSlicer) {
    this.batch = batch;
    keyspaces = baseSlicer.getKeyspaces();
    BatchSlicer slicer = baseSlicer;
    ChangeCursor cursor = batch.openCursor();
    for (int commitIndex = 0; cursor.nextCommit(); commitIndex++) {
      for (int start = cursor.getOffset(); cursor.nextChange(); start = cursor.getOffset()) {
        if (cursor.getType() == ChangeType.PUT_INDEX) {
          slicer = slicer.withIndex(cursor.getIndexDefinition());
        }
        addChange(commitIndex, slicer.findKeyspace(cursor), start, cursor.getOffset());
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // See BatchSlicer.withCatalog.
  boolean hasKeyspaces(Scope expected) {
    return keyspaces == expected;
  }

  @Nullable ChangeBatch getProjection(Scope scope) {
    BitSet selected = null;
    for (int index = changedKeyspaces.nextSetBit(0);
        index >= 0;
        index = changedKeyspaces.nextSetBit(index + 1)) {
      if (scope.containsKey(keyspaces.getPrefix(index))) {
        selected = selected == null ? new BitSet() : selected;
        selected.set(index);
      }
    }
    if (selected == null) {
      return dropsIndex ? getProjection(new BitSet()) : null;
    }
    return getProjection(selected);
  }

  private synchronized ChangeBatch getProjection(BitSet selected) {
    ChangeBatch projection = projectionsByKeyspaces.get(selected);
    if (projection == null) {
      projection = encodeProjection(selected);
      if (cachedBytes < (long) MAX_CACHED_SIZE_RATIO * batch.getBytes().length) {
        cachedBytes += projection.getBytes().length;
        projectionsByKeyspaces.put(selected, projection);
      }
    }
    return projection;
  }

  private void addChange(int commitIndex, int keyspaceIndex, int startOffset, int endOffset) {
    if (keyspaceIndex == Scope.NOT_FOUND) {
      return;
    }
    int last = slicesEnd - FIELD_COUNT;
    // The header of a commit separates its changes from those of the previous one.
    if (last >= 0
        && slices[last + END_OFFSET] == startOffset
        && slices[last + KEYSPACE_INDEX] == keyspaceIndex) {
      slices[last + END_OFFSET] = endOffset;
      return;
    }
    if (slicesEnd == slices.length) {
      slices = Arrays.copyOf(slices, 2 * slicesEnd);
    }
    slices[slicesEnd + COMMIT_INDEX] = commitIndex;
    slices[slicesEnd + KEYSPACE_INDEX] = keyspaceIndex;
    slices[slicesEnd + START_OFFSET] = startOffset;
    slices[slicesEnd + END_OFFSET] = endOffset;
    slicesEnd += FIELD_COUNT;
    if (keyspaceIndex == EVERY_KEYSPACE) {
      dropsIndex = true;
    } else {
      changedKeyspaces.set(keyspaceIndex);
    }
  }

  private ChangeBatch encodeProjection(BitSet selected) {
    ByteWriter writer = new ByteWriter(512);
    ScopedBatches.writeHeader(
        writer,
        batch.getBaseRevision(),
        HistoryHashMask.maskHash(batch.getBaseHistoryHash()),
        HistoryHashMask.maskHash(batch.getHistoryHash()));
    List<CommitAuthor> authors = OriginSection.readAuthors(batch);
    OriginSection origins = new OriginSection();
    ChangeCursor cursor = batch.openCursor();
    long previousRevision = batch.getBaseRevision();
    int commitCount = 0;
    int slice = 0;
    for (int commitIndex = 0; cursor.nextCommit(); commitIndex++) {
      int firstSlice = slice;
      int changeBytes = 0;
      boolean isInScope = false;
      while (slice < slicesEnd && slices[slice + COMMIT_INDEX] == commitIndex) {
        if (isSelected(slice, selected)) {
          changeBytes += slices[slice + END_OFFSET] - slices[slice + START_OFFSET];
          isInScope |= slices[slice + KEYSPACE_INDEX] != EVERY_KEYSPACE;
        }
        slice += FIELD_COUNT;
      }
      if (changeBytes > 0) {
        writer.writeVarLong(cursor.getRevision() - previousRevision - 1).writeInt(changeBytes);
        (isInScope ? cursor.getTransactionId() : TransactionId.NONE).writeTo(writer);
        copySlices(firstSlice, slice, selected, writer);
        if (!authors.isEmpty()) {
          origins.addCommit(isInScope ? authors.get(commitIndex) : CommitAuthor.STORE);
        }
        previousRevision = cursor.getRevision();
        commitCount++;
      }
    }
    ScopedBatches.endCommits(writer, batch.getRevision() - batch.getBaseRevision(), commitCount);
    writer.writeRaw(origins.finishSection(OriginSection.readTimeMillis(batch).orElse(0)));
    return ScopedBatches.finishBatch(writer);
  }

  private void copySlices(int firstSlice, int endSlice, BitSet selected, ByteWriter writer) {
    for (int slice = firstSlice; slice < endSlice; slice += FIELD_COUNT) {
      if (isSelected(slice, selected)) {
        int start = slices[slice + START_OFFSET];
        writer.writeRaw(batch.getBytes(), start, slices[slice + END_OFFSET] - start);
      }
    }
  }

  private boolean isSelected(int slice, BitSet selected) {
    int keyspaceIndex = slices[slice + KEYSPACE_INDEX];
    return keyspaceIndex == EVERY_KEYSPACE || selected.get(keyspaceIndex);
  }
}

package io.revmirror.engine.batch;

import io.revmirror.engine.batch.BatchSlicer.IndexExtent;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.HistoryHashMask;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.IndexState;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.engine.model.WiderIndexMarker;
import java.util.ArrayList;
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

  private static final byte[] NO_BYTES = {};

  // The fields of a slice in the array.
  private static final int COMMIT_INDEX = 0;
  private static final int KEYSPACE_INDEX = 1;
  private static final int START_OFFSET = 2;
  private static final int END_OFFSET = 3;
  private static final int FIELD_COUNT = 4;

  /**
   * The drop of an index or the marker of a wider one. It may concern several keyspaces, and does
   * not entitle their mirrors to the transaction id and author of its commit.
   */
  private record Notice(int commitIndex, BitSet keyspaceIndexes, byte[] change) {}

  private final ChangeBatch batch;
  private final List<Notice> notices = new ArrayList<>();
  private final Scope keyspaces;
  private final BitSet changedKeyspaces = new BitSet();
  private final Map<BitSet, ChangeBatch> projectionsByKeyspaces = new HashMap<>();
  private int[] slices = new int[8 * FIELD_COUNT];
  private int slicesEnd;
  private boolean hasUnknownIndex;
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
        addChange(commitIndex, cursor, start, slicer);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // See BatchSlicer.withCatalog.
  boolean hasKeyspaces(Scope expected) {
    return keyspaces == expected;
  }

  boolean hasUnknownIndex() {
    return hasUnknownIndex;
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
    return selected == null ? null : getProjection(selected);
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

  private void addChange(
      int commitIndex, ChangeCursor cursor, int startOffset, BatchSlicer slicer) {
    int keyspaceIndex =
        switch (cursor.getType()) {
          case PUT_ROW, DELETE_ROW ->
              keyspaces.findPrefixOf(
                  cursor.getBuffer(), cursor.getKeyOffset(), cursor.getKeyLength());
          case ADD_INDEX_ENTRY, REMOVE_INDEX_ENTRY -> {
            IndexExtent extent = slicer.findExtent(cursor.getIndexId());
            hasUnknownIndex |= extent == null;
            yield extent == null ? Scope.NOT_FOUND : extent.keyspaceIndex();
          }
          case PUT_INDEX -> {
            addMarker(commitIndex, cursor.getIndexDefinition());
            yield keyspaces.findPrefixOf(cursor.getIndexDefinition().spec().keyPrefix());
          }
          case DROP_INDEX -> {
            addDrop(commitIndex, cursor.getIndexId(), slicer.findExtent(cursor.getIndexId()));
            yield Scope.NOT_FOUND;
          }
          case DELETE_ABSENT_KEY,
              DELETE_ABSENT_RANGE,
              ETCD_DELETION,
              PUT_PREFIX_ENTRY,
              LEASE_CHANGE ->
              Scope.NOT_FOUND;
        };
    addSlice(commitIndex, keyspaceIndex, startOffset, cursor.getOffset());
  }

  /** Skips the steps of a build, whose number would disclose that of the rows. */
  private void addMarker(int commitIndex, IndexDefinition index) {
    IndexSpec spec = index.spec();
    boolean isCreation =
        index.state() == IndexState.BUILDING
            && Arrays.equals(index.backfillCursor(), spec.keyPrefix());
    if (isCreation && !keyspaces.containsIndex(spec) && WiderIndexMarker.isNeededFor(spec)) {
      ByteWriter change = new ByteWriter().writeEnum(ChangeType.PUT_INDEX);
      WiderIndexMarker.createMarker(index).writeTo(change);
      addNotice(commitIndex, spec.keyPrefix(), change);
    }
  }

  private void addDrop(int commitIndex, int treeId, @Nullable IndexExtent extent) {
    if (extent == null) {
      hasUnknownIndex = true;
    } else if (extent.keyspaceIndex() != Scope.NOT_FOUND
        || (extent.needsMarker() && !IndexTrees.isNullTreeId(treeId))) {
      addNotice(
          commitIndex,
          extent.keyPrefix(),
          new ByteWriter().writeEnum(ChangeType.DROP_INDEX).writeVarInt(treeId));
    }
  }

  private void addNotice(int commitIndex, byte[] keyPrefix, ByteWriter change) {
    BitSet keyspaceIndexes = keyspaces.findOverlappingPrefixes(keyPrefix);
    notices.add(new Notice(commitIndex, keyspaceIndexes, change.toByteArray()));
    changedKeyspaces.or(keyspaceIndexes);
  }

  private void addSlice(int commitIndex, int keyspaceIndex, int startOffset, int endOffset) {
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
    changedKeyspaces.set(keyspaceIndex);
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
      while (slice < slicesEnd && slices[slice + COMMIT_INDEX] == commitIndex) {
        if (isSelected(slice, selected)) {
          changeBytes += slices[slice + END_OFFSET] - slices[slice + START_OFFSET];
        }
        slice += FIELD_COUNT;
      }
      boolean isInScope = changeBytes > 0;
      byte[] noticeBytes = encodeNotices(commitIndex, selected);
      changeBytes += noticeBytes.length;
      if (changeBytes > 0) {
        writer.writeVarLong(cursor.getRevision() - previousRevision - 1).writeInt(changeBytes);
        (isInScope ? cursor.getTransactionId() : TransactionId.NONE).writeTo(writer);
        writer.writeRaw(noticeBytes);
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

  /** They precede the slices, because a commit drops an index before it creates a replacement. */
  private byte[] encodeNotices(int commitIndex, BitSet selected) {
    byte[] bytes = NO_BYTES;
    for (Notice notice : notices) {
      if (notice.commitIndex() == commitIndex && notice.keyspaceIndexes().intersects(selected)) {
        bytes = Keys.concat(bytes, notice.change());
      }
    }
    return bytes;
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
    return selected.get(slices[slice + KEYSPACE_INDEX]);
  }
}

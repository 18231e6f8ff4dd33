package io.revmirror.server.validation;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.server.state.RecentChange;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Row writes layered over base rows that do not include them yet. They are hashed at once, and
 * sorted only when something queries a range.
 */
final class RowOverlay implements RowReader {
  /** A write of one key. A null row is a delete. */
  private record RowWrite(HashedKey hashedKey, @Nullable StoredRow row, long revision) {
    byte[] key() {
      return hashedKey.bytes();
    }
  }

  private final Map<HashedKey, RowWrite> writes = new HashMap<>();

  // All writes in revision order: first those that are in sortedWrites, then the others.
  private final ArrayDeque<RowWrite> sortedQueue = new ArrayDeque<>(0);
  private final ArrayDeque<RowWrite> unsortedQueue = new ArrayDeque<>();
  private final TreeMap<byte[], RowWrite> sortedWrites = new TreeMap<>(Keys.ORDER);

  private final Supplier<RowReader> base;
  private long revision;

  RowOverlay(Supplier<RowReader> base, long revision) {
    this.base = base;
    this.revision = revision;
  }

  @Override
  public long getRevision() {
    return revision;
  }

  void setRevision(long revision) {
    this.revision = revision;
  }

  /** Adds a write, and returns whether it is the only one of {@code key} in this overlay. */
  boolean writeRow(byte[] key, @Nullable StoredRow row, long writeRevision) {
    RowWrite write = new RowWrite(new HashedKey(key), row, writeRevision);
    revision = writeRevision;
    unsortedQueue.add(write);
    return writes.put(write.hashedKey(), write) == null;
  }

  /** Drops the writes that the base includes once it is at {@code baseRevision}. */
  void discardThrough(long baseRevision) {
    while (!sortedQueue.isEmpty() && sortedQueue.getFirst().revision() <= baseRevision) {
      RowWrite write = sortedQueue.removeFirst();
      sortedWrites.remove(write.key(), write);
      writes.remove(write.hashedKey(), write);
    }
    while (!unsortedQueue.isEmpty() && unsortedQueue.getFirst().revision() <= baseRevision) {
      RowWrite write = unsortedQueue.removeFirst();
      writes.remove(write.hashedKey(), write);
    }
  }

  @Nullable RecentChange findChange(byte[] key, long readRevision) {
    return toChange(writes.get(new HashedKey(key)), readRevision);
  }

  @Nullable RecentChange findChange(KeyRange range, long readRevision) {
    RecentChange newest = null;
    for (RowWrite write : selectWrites(range).values()) {
      newest = RecentChange.selectLater(newest, toChange(write, readRevision));
    }
    return newest;
  }

  @Override
  public @Nullable StoredRow getRow(byte[] key) {
    RowWrite write = writes.get(new HashedKey(key));
    return write != null ? write.row() : base.get().getRow(key);
  }

  @Override
  public long countRows(KeyRange range) {
    long rowCount = base.get().countRows(range);
    for (RowWrite write : selectWrites(range).values()) {
      rowCount += (write.row() != null ? 1 : 0) - (base.get().getRow(write.key()) != null ? 1 : 0);
    }
    return rowCount;
  }

  @Override
  public void scanRows(KeyRange range, boolean reverse, long limit, RowVisitor visitor) {
    NavigableMap<byte[], RowWrite> selected = selectWrites(range);
    MergingScan scan =
        new MergingScan(reverse ? selected.descendingMap() : selected, limit, visitor);
    // Each write hides at most one base row.
    long baseLimit = Math.min(limit, Long.MAX_VALUE - writes.size()) + writes.size();
    base.get().scanRows(range, reverse, baseLimit, scan::visitBaseRow);
    scan.visitRemainingWrites();
  }

  private NavigableMap<byte[], RowWrite> selectWrites(KeyRange range) {
    for (RowWrite write = unsortedQueue.poll(); write != null; write = unsortedQueue.poll()) {
      sortedWrites.put(write.key(), write);
      sortedQueue.add(write);
    }
    return SortedMaps.selectRange(sortedWrites, range);
  }

  private static @Nullable RecentChange toChange(@Nullable RowWrite write, long readRevision) {
    return write != null && write.revision() > readRevision
        ? new RecentChange(Keys.ROW_SPACE, write.key(), write.revision())
        : null;
  }

  /** Interleaves writes with the base rows, which arrive in the same order. */
  private static final class MergingScan {
    private final Iterator<RowWrite> writes;
    private final Comparator<? super byte[]> order;
    private final RowVisitor visitor;
    private @Nullable RowWrite nextWrite;
    private long remainingRowCount;

    MergingScan(NavigableMap<byte[], RowWrite> writes, long limit, RowVisitor visitor) {
      this.writes = writes.values().iterator();
      this.order = writes.comparator();
      this.visitor = visitor;
      this.remainingRowCount = limit;
      this.nextWrite = this.writes.hasNext() ? this.writes.next() : null;
    }

    boolean visitBaseRow(StoredRow row) {
      boolean isReplaced = false;
      while (remainingRowCount > 0
          && nextWrite != null
          && order.compare(nextWrite.key(), row.key()) <= 0) {
        isReplaced = Arrays.equals(nextWrite.key(), row.key());
        visitWrite(nextWrite);
      }
      emitRow(isReplaced ? null : row);
      return remainingRowCount > 0;
    }

    void visitRemainingWrites() {
      while (remainingRowCount > 0 && nextWrite != null) {
        visitWrite(nextWrite);
      }
    }

    private void visitWrite(RowWrite write) {
      emitRow(write.row());
      nextWrite = writes.hasNext() ? writes.next() : null;
    }

    private void emitRow(@Nullable StoredRow row) {
      if (row != null && remainingRowCount > 0) {
        remainingRowCount = visitor.visitRow(row) ? remainingRowCount - 1 : 0;
      }
    }
  }
}

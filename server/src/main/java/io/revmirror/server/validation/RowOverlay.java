package io.revmirror.server.validation;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayDeque;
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
  private record RowWrite(HashedKey hashedKey, @Nullable StoredRow row, long revision)
      implements KeyedWrite {
    @Override
    public byte[] key() {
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

  /** Adds a write, and returns whether it is the only one of {@code key} in this overlay. */
  boolean writeRow(byte[] key, @Nullable StoredRow row, long writeRevision) {
    RowWrite write = new RowWrite(new HashedKey(key), row, writeRevision);
    revision = writeRevision;
    unsortedQueue.add(write);
    return writes.put(write.hashedKey(), write) == null;
  }

  boolean hasWrite(HashedKey key) {
    return writes.containsKey(key);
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

  /** Returns the revision of the write of {@code key}, or 0 if this overlay has none. */
  long findWriteRevision(byte[] key) {
    RowWrite write = writes.get(new HashedKey(key));
    return write == null ? 0 : write.revision();
  }

  @Override
  public @Nullable StoredRow getRow(byte[] key) {
    RowWrite write = writes.get(new HashedKey(key));
    return write != null ? write.row() : base.get().getRow(key);
  }

  @Override
  public long countRows(KeyRange range) {
    return MergingScan.countRows(base.get(), range, selectWrites(range).values().iterator());
  }

  @Override
  public void scanRows(KeyRange range, boolean reverse, long limit, RowVisitor visitor) {
    NavigableMap<byte[], RowWrite> selected = selectWrites(range);
    Iterator<RowWrite> ordered =
        (reverse ? selected.descendingMap() : selected).values().iterator();
    new MergingScan(ordered, reverse, limit, visitor).scanRows(base.get(), range, writes.size());
  }

  private NavigableMap<byte[], RowWrite> selectWrites(KeyRange range) {
    for (RowWrite write = unsortedQueue.poll(); write != null; write = unsortedQueue.poll()) {
      sortedWrites.put(write.key(), write);
      sortedQueue.add(write);
    }
    return range.selectEntries(sortedWrites);
  }
}

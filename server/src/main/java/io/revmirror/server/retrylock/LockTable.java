package io.revmirror.server.retrylock;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.decision.Operation;
import io.revmirror.server.state.RangeSet;
import io.revmirror.server.state.RecentChange;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.SortedReads;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link LockQueue} of every key or range that has waiters, a holder or a cooldown. */
final class LockTable {
  private static final SpaceKey ALL_READS_START = getStart(LockRanges.ALL_READS);

  private final Map<SpaceKey, LockQueue> queues = new LinkedHashMap<>();

  /** The queues whose locks extend beyond their start, which a hash lookup would miss. */
  private final TreeMap<SpaceKey, LockQueue> rangeLocks = new TreeMap<>();

  private final Set<LockQueue> escalatedRangeLocks = new LinkedHashSet<>();
  private final Map<SpaceKey, LockQueue> rangeQueuesByEnd = new HashMap<>();

  /**
   * Queues without a lock, at positions where a range retry lock has delayed a write. Slow bodies
   * whose ranges contain such a position wait there, so they share a cooldown whatever their bounds
   * are.
   */
  private final TreeMap<SpaceKey, LockQueue> slowRangeQueues = new TreeMap<>();

  private final LockedHashes lockedHashes;

  LockTable(Supplier<IndexCatalog> catalog) {
    lockedHashes = new LockedHashes(catalog);
  }

  /** Returns the queue of {@code range}, which is created if there is none. */
  LockQueue openQueue(ReadRange range) {
    LockQueue queue =
        queues.computeIfAbsent(getStart(range), start -> new LockQueue(start, findEnd(range)));
    if (queue.end != null) {
      rangeQueuesByEnd.putIfAbsent(queue.end, queue);
    }
    return queue;
  }

  /**
   * Moves the start of each range without a queue to that of a queue with its end, if there is one.
   * Limited reverse scans of one range differ in their starts, but must wait in one queue.
   */
  NavigableSet<ReadRange> alignRanges(NavigableSet<ReadRange> ranges) {
    NavigableSet<ReadRange> aligned = new TreeSet<>(LockRanges.BY_START);
    for (ReadRange range : ranges) {
      LockQueue queue =
          queues.containsKey(getStart(range)) ? null : rangeQueuesByEnd.get(findEnd(range));
      aligned.add(
          queue == null
              ? range
              : new ReadRange(
                  range.space(),
                  new KeyRange(queue.start.key().bytes(), range.range().toExclusive())));
    }
    return aligned;
  }

  LockQueue openLongestQueue(Collection<ReadRange> ranges) {
    return openQueue(Collections.max(ranges, Comparator.comparingInt(this::getQueueLength)));
  }

  @Nullable LockQueue findSlowRangeQueue(Collection<ReadRange> ranges) {
    for (ReadRange range : ranges) {
      SpaceKey position = slowRangeQueues.ceilingKey(getStart(range));
      if (position != null
          && position.space() == range.space()
          && range.range().contains(position.key().bytes())
          && !isSingleKey(range.range())) {
        return slowRangeQueues.get(position);
      }
    }
    return null;
  }

  /** Like {@link #findSlowRangeQueue}, but creates a queue at {@code position} if there is none. */
  LockQueue openSlowRangeQueue(Collection<ReadRange> ranges, SpaceKey position) {
    LockQueue queue = findSlowRangeQueue(ranges);
    return queue != null
        ? queue
        : slowRangeQueues.computeIfAbsent(position, start -> new LockQueue(start, null));
  }

  @Nullable LockQueue findCoolingQueue(LockWaiter waiter) {
    if (waiter.queue.hasCooldownFor(waiter.estimate)) {
      return waiter.queue;
    }
    for (ReadRange range : waiter.ranges) {
      LockQueue queue = queues.get(getStart(range));
      if (queue != null && queue.hasCooldownFor(waiter.estimate)) {
        return queue;
      }
    }
    return null;
  }

  void acquireLock(LockQueue queue, KeyRange range) {
    queue.acquireLock(range);
    boolean isSingleKey = isSingleKey(range);
    queue.hashSlot = lockedHashes.addLock(queue.start.space(), range, isSingleKey);
    if (!isSingleKey) {
      rangeLocks.put(queue.start, queue);
      if (queue.hasEscalatedHolder()) {
        escalatedRangeLocks.add(queue);
      }
    }
  }

  /** See {@link LockQueue#drainDeferredWrites}. */
  List<Operation> drainDeferredWrites(LockQueue queue) {
    removeLockedHash(queue);
    return queue.drainDeferredWrites();
  }

  void releaseLock(LockQueue queue) {
    queue.releaseLock();
    removeLockedHash(queue);
    rangeLocks.remove(queue.start);
    escalatedRangeLocks.remove(queue);
  }

  void removeIfIdle(LockQueue queue) {
    if (queue.isIdle()) {
      queues.remove(queue.start, queue);
      rangeQueuesByEnd.remove(queue.end, queue);
      slowRangeQueues.remove(queue.start, queue);
    }
  }

  /**
   * Offers {@code deferral} the queues whose holders would conflict with {@code changes}, until it
   * accepts one. Returns whether it has.
   */
  boolean tryDeferWrite(ChangeSet changes, Predicate<LockQueue> deferral) {
    LockQueue largeHolder = queues.get(ALL_READS_START);
    SortedReads reads = largeHolder == null ? null : largeHolder.findLockedReads();
    if (largeHolder != null
        && reads != null
        && lockedHashes.changesLockedPosition(changes, reads::containsPosition)
        && deferral.test(largeHolder)) {
      return true;
    }
    if (changes.hasRangeDeletion() && tryDeferRangeDeletion(changes, deferral)) {
      return true;
    }
    return lockedHashes.changesLockedPosition(
        changes, (space, position) -> tryDeferAt(new SpaceKey(space, position), deferral));
  }

  void refuseDeferredWrites(Failure refusal) {
    for (LockQueue queue : queues.values()) {
      queue.drainDeferredWrites().forEach(write -> write.refuse(refusal));
    }
  }

  private void removeLockedHash(LockQueue queue) {
    lockedHashes.removeLock(queue.hashSlot);
    queue.hashSlot = LockedHashes.NO_SLOT;
  }

  /** A range deletion conflicts with every read in its range, also where it finds no row. */
  private boolean tryDeferRangeDeletion(ChangeSet changes, Predicate<LockQueue> deferral) {
    for (LockQueue queue : queues.values()) {
      RangeSet keys = queue.findLockedRowKeys();
      RecentChange deletion = keys == null ? null : changes.findRangeDeletion(keys);
      if (deletion != null
          && tryDeferInQueue(
              queue, new SpaceKey(deletion.space(), deletion.position()), deferral)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Of the range locks that are not escalated, it tries only the nearest, which bounds its cost.
   */
  private boolean tryDeferAt(SpaceKey position, Predicate<LockQueue> deferral) {
    Predicate<LockQueue> defers =
        queue ->
            queue.start.space() == position.space()
                && queue.isLocked(position.key().bytes())
                && tryDeferInQueue(queue, position, deferral);
    for (LockQueue escalated : escalatedRangeLocks) {
      if (defers.test(escalated)) {
        return true;
      }
    }
    LockQueue queue = queues.get(position);
    if (queue != null && defers.test(queue)) {
      return true;
    }
    Map.Entry<SpaceKey, LockQueue> nearest = rangeLocks.floorEntry(position);
    return nearest != null && defers.test(nearest.getValue());
  }

  private boolean tryDeferInQueue(
      LockQueue queue, SpaceKey position, Predicate<LockQueue> deferral) {
    boolean isDeferred = deferral.test(queue);
    if (isDeferred && queue.deferredPosition == null && rangeLocks.containsKey(queue.start)) {
      queue.deferredPosition = position;
    }
    return isDeferred;
  }

  private static boolean isSingleKey(KeyRange range) {
    return range.equals(KeyRange.ofKey(range.from()));
  }

  private static @Nullable SpaceKey findEnd(ReadRange range) {
    byte[] end = range.range().toExclusive();
    return isSingleKey(range.range())
        ? null
        : new SpaceKey(range.space(), end == null ? new byte[0] : end);
  }

  private static SpaceKey getStart(ReadRange range) {
    return new SpaceKey(range.space(), range.range().from());
  }

  private int getQueueLength(ReadRange range) {
    LockQueue queue = queues.get(getStart(range));
    return queue == null ? 0 : queue.getLength();
  }
}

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
  private static final SpaceKey ALL_READS_START = LockRange.of(LockRanges.ALL_READS).start();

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
  LockQueue openQueue(LockRange range) {
    LockQueue queue = queues.get(range.start());
    if (queue == null) {
      queue = new LockQueue(range.start(), range.end());
      queues.put(queue.start, queue);
    }
    if (queue.end != null) {
      rangeQueuesByEnd.putIfAbsent(queue.end, queue);
    }
    return queue;
  }

  /**
   * Moves the start of each range without a queue to that of a queue with its end, if there is one.
   * Limited reverse scans of one range differ in their starts, but must wait in one queue.
   */
  List<LockRange> alignRanges(List<LockRange> ranges) {
    for (LockRange range : ranges) {
      if (findQueueToJoin(range) != null) {
        return moveStarts(ranges);
      }
    }
    return ranges;
  }

  private List<LockRange> moveStarts(List<LockRange> ranges) {
    NavigableSet<LockRange> aligned = new TreeSet<>(Comparator.comparing(LockRange::start));
    for (LockRange range : ranges) {
      LockQueue queue = findQueueToJoin(range);
      aligned.add(
          queue == null
              ? range
              : LockRange.of(
                  new ReadRange(
                      range.start().space(),
                      new KeyRange(queue.start.key().bytes(), range.range().toExclusive()))));
    }
    return List.copyOf(aligned);
  }

  LockQueue openLongestQueue(List<LockRange> ranges) {
    LockRange longest = ranges.getFirst();
    int maxLength = 0;
    for (LockRange range : ranges) {
      LockQueue queue = queues.get(range.start());
      if (queue != null && queue.getLength() > maxLength) {
        longest = range;
        maxLength = queue.getLength();
      }
    }
    return openQueue(longest);
  }

  @Nullable LockQueue findSlowRangeQueue(List<LockRange> ranges) {
    for (LockRange range : ranges) {
      SpaceKey position = slowRangeQueues.ceilingKey(range.start());
      if (position != null
          && position.space() == range.start().space()
          && range.range().contains(position.key().bytes())
          && !range.isSingleKey()) {
        return slowRangeQueues.get(position);
      }
    }
    return null;
  }

  /** Like {@link #findSlowRangeQueue}, but creates a queue at {@code position} if there is none. */
  LockQueue openSlowRangeQueue(List<LockRange> ranges, SpaceKey position) {
    LockQueue queue = findSlowRangeQueue(ranges);
    return queue != null
        ? queue
        : slowRangeQueues.computeIfAbsent(position, start -> new LockQueue(start, null));
  }

  @Nullable LockQueue findCoolingQueue(LockWaiter waiter) {
    if (waiter.queue.hasCooldownFor(waiter.estimate)) {
      return waiter.queue;
    }
    for (LockRange range : waiter.ranges) {
      LockQueue queue = queues.get(range.start());
      if (queue != null && queue.hasCooldownFor(waiter.estimate)) {
        return queue;
      }
    }
    return null;
  }

  void acquireLock(LockQueue queue, LockRange range) {
    queue.acquireLock(range);
    queue.hashSlot = lockedHashes.addLock(range);
    if (!range.isSingleKey()) {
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
    if (queue.hasRangeLock()) {
      rangeLocks.remove(queue.start);
      if (queue.hasEscalatedHolder()) {
        escalatedRangeLocks.remove(queue);
      }
    }
    queue.releaseLock();
    removeLockedHash(queue);
  }

  void removeIfIdle(LockQueue queue) {
    if (queue.isIdle()) {
      queues.remove(queue.start, queue);
      if (queue.end != null) {
        rangeQueuesByEnd.remove(queue.end, queue);
      }
      slowRangeQueues.remove(queue.start, queue);
    }
  }

  /** Returns false only if {@link #tryDeferWrite} would find no queue. */
  boolean mayDeferWrite(ChangeSet changes) {
    return changes.hasRangeDeletion() || lockedHashes.mayChangeLockedPosition(changes);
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
    if (isDeferred && queue.deferredPosition == null && queue.hasRangeLock()) {
      queue.deferredPosition = position;
    }
    return isDeferred;
  }

  private @Nullable LockQueue findQueueToJoin(LockRange range) {
    return range.isSingleKey() || queues.containsKey(range.start())
        ? null
        : rangeQueuesByEnd.get(range.end());
  }
}

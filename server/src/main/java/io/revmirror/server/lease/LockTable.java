package io.revmirror.server.lease;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.scheduler.Operation;
import io.revmirror.server.validation.ChangeSet;
import io.revmirror.server.validation.SortedReads;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@link LockQueue} of every key or range that has waiters, a holder or a cooldown. */
final class LockTable {
  private static final SpaceKey ALL_READS_START = getStart(LockRanges.ALL_READS);

  private final Map<SpaceKey, LockQueue> queues = new LinkedHashMap<>();

  /** The queues whose locks extend beyond their start, which a hash lookup would miss. */
  private final TreeMap<SpaceKey, LockQueue> rangeLocks = new TreeMap<>();

  /** Returns the queue of {@code range}, which is created if there is none. */
  LockQueue openQueue(ReadRange range) {
    return queues.computeIfAbsent(getStart(range), LockQueue::new);
  }

  LockQueue openLongestQueue(Collection<ReadRange> ranges) {
    return openQueue(Collections.max(ranges, Comparator.comparingInt(this::getQueueLength)));
  }

  @Nullable LockQueue findCoolingQueue(LockWaiter waiter) {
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
    if (!range.equals(KeyRange.ofKey(range.from()))) {
      rangeLocks.put(queue.start, queue);
    }
  }

  void releaseLock(LockQueue queue) {
    queue.releaseLock();
    rangeLocks.remove(queue.start);
  }

  void removeIfIdle(LockQueue queue) {
    if (queue.isIdle()) {
      queues.remove(queue.start, queue);
    }
  }

  /** Queues {@code write} behind a holder that would conflict with {@code changes}, if any. */
  boolean tryDeferWrite(Operation write, RetryEstimate estimate, ChangeSet changes) {
    LockQueue largeHolder = queues.get(ALL_READS_START);
    SortedReads reads = largeHolder == null ? null : largeHolder.findLockedReads();
    if (largeHolder != null && reads != null && changes.changesPosition(reads::containsPosition)) {
      return largeHolder.tryDeferWrite(write, estimate);
    }
    return !queues.isEmpty()
        && changes.changesPosition(
            (space, position) -> {
              LockQueue queue = findLockedQueue(new SpaceKey(space, position));
              return queue != null && queue.tryDeferWrite(write, estimate);
            });
  }

  void refuseDeferredWrites(Failure refusal) {
    for (LockQueue queue : queues.values()) {
      queue.drainDeferredWrites().forEach(write -> write.refuse(refusal));
    }
  }

  private @Nullable LockQueue findLockedQueue(SpaceKey position) {
    byte[] bytes = position.key().bytes();
    LockQueue queue = queues.get(position);
    if (queue != null && queue.isLocked(bytes)) {
      return queue;
    }
    Map.Entry<SpaceKey, LockQueue> nearest = rangeLocks.floorEntry(position);
    return nearest != null
            && nearest.getKey().space() == position.space()
            && nearest.getValue().isLocked(bytes)
        ? nearest.getValue()
        : null;
  }

  private static SpaceKey getStart(ReadRange range) {
    return new SpaceKey(range.space(), range.range().from());
  }

  private int getQueueLength(ReadRange range) {
    LockQueue queue = queues.get(getStart(range));
    return queue == null ? 0 : queue.getLength();
  }
}

package io.revmirror.server.lease;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.scheduler.Operation;
import io.revmirror.server.validation.ChangeSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The {@link LockQueue} of every key or range that has waiters, a holder or a cooldown. */
final class LockTable {
  private final TreeMap<ReadRange, LockQueue> queues = new TreeMap<>(LockRanges.BY_START);

  /** Returns the queue of {@code range}, which is created if there is none. */
  LockQueue openQueue(ReadRange range) {
    return queues.computeIfAbsent(range, LockQueue::new);
  }

  LockQueue openLongestQueue(Collection<ReadRange> ranges) {
    return openQueue(Collections.max(ranges, Comparator.comparingInt(this::getQueueLength)));
  }

  @Nullable LockQueue findCoolingQueue(LockWaiter waiter) {
    for (ReadRange range : waiter.ranges) {
      LockQueue queue = queues.get(range);
      if (queue != null && queue.hasCooldownFor(waiter.estimate)) {
        return queue;
      }
    }
    return null;
  }

  void removeIfIdle(LockQueue queue) {
    if (queue.isIdle()) {
      queues.remove(queue.range, queue);
    }
  }

  /** Queues {@code write} behind a holder that would conflict with {@code changes}, if any. */
  boolean tryDeferWrite(Operation write, RetryEstimate estimate, ChangeSet changes) {
    return !queues.isEmpty()
        && changes.changesPosition(
            (space, position) -> {
              var nearest = queues.floorEntry(new ReadRange(space, new KeyRange(position, null)));
              return nearest != null
                  && nearest.getKey().space() == space
                  && nearest.getValue().isLocked(position)
                  && nearest.getValue().tryDeferWrite(write, estimate);
            });
  }

  void refuseDeferredWrites(Failure refusal) {
    for (LockQueue queue : queues.values()) {
      queue.drainDeferredWrites().forEach(write -> write.refuse(refusal));
    }
  }

  private int getQueueLength(ReadRange range) {
    LockQueue queue = queues.get(range);
    return queue == null ? 0 : queue.getLength();
  }
}

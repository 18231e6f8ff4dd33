package io.revmirror.etcd.watch;

import io.revmirror.server.scheduler.MemoryBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the memory of all watch streams to the budget of the node, as that of two clients: the
 * watchers and the unsent responses. Events count once, however many streams hold them.
 * Thread-safe.
 */
final class WatchMemory {
  private static final long WATCHERS_CLIENT_ID = Long.MIN_VALUE;
  private static final long RESPONSES_CLIENT_ID = Long.MIN_VALUE + 1;

  private record SharedEvents(EncodedEvents events, int referenceCount) {}

  private final MemoryBudget budget;
  private final Map<EncodedEvents.Selection, SharedEvents> eventsBySelection = new HashMap<>();

  WatchMemory(MemoryBudget budget) {
    this.budget = budget;
  }

  boolean tryChargeWatcher(long byteCount) {
    return budget.tryReserveBytes(WATCHERS_CLIENT_ID, byteCount);
  }

  void releaseWatcher(long byteCount) {
    budget.addBytes(WATCHERS_CLIENT_ID, -byteCount);
  }

  /** Returns the events of {@code selection} if a stream still holds them. */
  synchronized @Nullable EncodedEvents findEvents(EncodedEvents.Selection selection) {
    SharedEvents shared = eventsBySelection.get(selection);
    return shared == null ? null : shared.events();
  }

  /** Returns the copy of {@code events} that is charged, which is the one to send. */
  synchronized EncodedEvents retainEvents(EncodedEvents events) {
    SharedEvents shared =
        eventsBySelection.merge(
            events.selection(),
            new SharedEvents(events, 1),
            (held, _) -> new SharedEvents(held.events(), held.referenceCount() + 1));
    if (shared.referenceCount() == 1) {
      budget.addBytes(RESPONSES_CLIENT_ID, getRetainedBytes(events));
    }
    return shared.events();
  }

  /**
   * Charges a response, and returns the task that releases it. No sender waits: above the share,
   * the streams with the oldest unsent responses are evicted.
   *
   * @param evictStream discards the stream's responses. It may run repeatedly, on any thread, and
   *     must not block.
   * @param exclusiveBytes the memory of the response without its events
   * @param events a result of {@link #retainEvents}, which is released with the response
   */
  Runnable chargeResponse(
      Runnable evictStream,
      BooleanSupplier isBeingRead,
      long exclusiveBytes,
      @Nullable EncodedEvents events) {
    budget.addBytes(RESPONSES_CLIENT_ID, exclusiveBytes);
    budget.makeRoom(RESPONSES_CLIENT_ID);
    MemoryBudget.UnsentResponse response =
        budget.addResponse(
            RESPONSES_CLIENT_ID,
            () -> releaseBytes(exclusiveBytes, events),
            evictStream,
            isBeingRead);
    return () -> budget.releaseResponse(response);
  }

  private synchronized void releaseBytes(long exclusiveBytes, @Nullable EncodedEvents events) {
    budget.addBytes(RESPONSES_CLIENT_ID, -exclusiveBytes);
    if (events != null
        && eventsBySelection.computeIfPresent(
                events.selection(),
                (_, held) ->
                    held.referenceCount() == 1
                        ? null
                        : new SharedEvents(events, held.referenceCount() - 1))
            == null) {
      budget.addBytes(RESPONSES_CLIENT_ID, -getRetainedBytes(events));
    }
  }

  private static long getRetainedBytes(EncodedEvents events) {
    return events.getByteCount() + events.selection().ordinals().size() / Byte.SIZE;
  }
}

package io.revmirror.server.commit;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.state.RecentChange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The transactions that wait to retry after a conflict on one key or range, in arrival order. */
final class RetryQueue {
  /** A burst of this size is admitted before its wait can be estimated. */
  private static final int MIN_CAPACITY = 256;

  private static final int MAX_CAPACITY = 4096;
  private static final long MAX_EXPECTED_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A transaction whose conflict reply is withheld.
   *
   * @param read the key or range of its reads that changed
   */
  record Waiter(
      long sessionId,
      ReadRange read,
      RecentChange change,
      long arrivalNanos,
      Consumer<Message> receiver) {}

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final List<Operation> deferredWrites = new ArrayList<>();
  private long meanTurnNanos = TimeUnit.MILLISECONDS.toNanos(1);
  private long turnStartNanos;
  private @Nullable Waiter holder;

  boolean isFull() {
    return waiters.size()
        >= Math.clamp(MAX_EXPECTED_WAIT_NANOS / meanTurnNanos, MIN_CAPACITY, MAX_CAPACITY);
  }

  void addWaiter(Waiter waiter) {
    waiters.add(waiter);
  }

  @Nullable Waiter pollWaiter() {
    return waiters.poll();
  }

  void beginTurn(Waiter waiter, long nowNanos) {
    holder = waiter;
    turnStartNanos = nowNanos;
  }

  /** Returns whether a change at {@code position} would make the holder conflict again. */
  boolean isProtected(byte[] position) {
    return holder != null && holder.read().range().contains(position);
  }

  void deferWrite(Operation write) {
    deferredWrites.add(write);
  }

  /** Ends the holder's turn and returns the writes that it deferred. */
  List<Operation> endTurn(long nowNanos) {
    holder = null;
    meanTurnNanos += (nowNanos - turnStartNanos - meanTurnNanos) / 32;
    List<Operation> released = List.copyOf(deferredWrites);
    deferredWrites.clear();
    return released;
  }
}

package io.revmirror.client.internal.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Failures;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Admission;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the work that a client has in progress to a {@link WindowLimit}. Further calls wait in
 * order, before they have read anything.
 *
 * <p>A call is refused once it has waited for three quarters of its timeout. That is what tells
 * overload from a burst or a failover, whose queues drain faster than their past rate predicts.
 * From then until the queue is empty, a call is also refused on arrival if its expected wait
 * exceeds half of its timeout.
 *
 * <p>Thread-safe. Waiting calls are admitted and refused on the loop, outside the lock.
 */
final class SendWindow {
  /** A call's part of the window. */
  final class Slot {
    /** Completes when the call may proceed, or fails with the refusal. */
    final CompletableFuture<@Nullable Void> admission = new CompletableFuture<>();

    private final long size;
    private final long timeoutNanos;
    private long arrivalNanos;
    private long admittedSizeAtArrival;
    private long admissionTick;
    private long sentNanos;
    private boolean isCounted;
    private boolean isSent;
    private boolean isSuspended;

    /** Whether it may wait for a hot entry without the leader saying so. */
    private boolean lacksDeferralNotice;

    private Slot(long size, long timeoutNanos) {
      this.size = size;
      this.timeoutNanos = timeoutNanos;
    }

    boolean isAdmitted() {
      return admission.state() == Future.State.SUCCESS;
    }

    /** Counts the slot until {@link #release}, even if that exceeds the capacity. */
    void markSent() {
      synchronized (SendWindow.this) {
        isSent = true;
        sentNanos = context.getNanoTime();
        setCounted(true);
      }
    }

    /** Returns {@link Admission#isBusy} for a request of this slot that is sent now. */
    boolean reportBusyState() {
      synchronized (SendWindow.this) {
        boolean isBusy =
            usedSize >= Math.min(Admission.BUSY_TRANSACTION_COUNT, limit.getSize() / 2);
        if (!isBusy && isCounted && !lacksDeferralNotice) {
          lacksDeferralNotice = true;
          sizeWithoutNotice += size;
        }
        return isBusy;
      }
    }

    /** Treats a sent slot like that of a running body, until {@link #resume}. */
    void suspend() {
      synchronized (SendWindow.this) {
        if (isSent && isCounted) {
          isSent = false;
          isSuspended = true;
          admissionTick = tickCount;
          recentSlots.add(this);
        }
      }
    }

    void resume() {
      synchronized (SendWindow.this) {
        if (isSuspended) {
          isSuspended = false;
          markSent();
        }
      }
    }

    void release() {
      release(/* isSaved= */ false);
    }

    /** Only a call that {@code isSaved} has taken the whole path, and shows its latency. */
    void release(boolean isSaved) {
      synchronized (SendWindow.this) {
        if (isSent && isCounted && (isSaved || !lacksDeferralNotice)) {
          long nowNanos = context.getNanoTime();
          lastLatencyNanos = nowNanos - sentNanos;
          if (lastLatencyNanos > timeoutNanos / 4) {
            limit.recordLateCall();
          } else if (isSaved) {
            limit.recordSavedCall(size, lastLatencyNanos, !waitingSlots.isEmpty(), nowNanos);
          }
        }
        isSuspended = false;
        setCounted(false);
        if (waitingSlots.isEmpty()) {
          return;
        }
      }
      if (context.getLoop().isInEventLoop()) {
        admitWaitingSlots();
      } else {
        context.getLoop().execute(SendWindow.this::admitWaitingSlots);
      }
    }

    private void setCounted(boolean counted) {
      if (counted != isCounted) {
        isCounted = counted;
        usedSize += counted ? size : -size;
        limit.recordUsedSize(usedSize);
        sizeWithoutNotice -= lacksDeferralNotice ? size : 0;
        lacksDeferralNotice = false;
      }
    }
  }

  /** A wait for the few round trips in which the limit grows is not yet a backlog. */
  private static final long BACKLOG_WAIT_NANOS = MILLISECONDS.toNanos(50);

  private final ClientContext context;
  private final Queue<Slot> waitingSlots = new ArrayDeque<>();

  /** The slots admitted during this tick and the previous one. */
  private final Queue<Slot> recentSlots = new ArrayDeque<>();

  private final WindowLimit limit;
  private long usedSize;
  private long sizeWithoutNotice;
  private long waitingSize;
  private long admittedSize;
  private long tickCount;
  private long lastLatencyNanos;

  /** The longest timeout of a call that has waited in vain since the queue was last empty. */
  private long overloadedTimeoutNanos;

  /** The shortest timeout of a call that has waited since the queue was last empty. */
  private long minTimeoutNanos;

  SendWindow(ClientContext context, WindowLimit limit) {
    this.context = context;
    this.limit = limit;
    context.addComponent(this::onTick, () -> refuseWaitingSlots(context::createClosedFailure));
  }

  synchronized Slot requestSlot(long size, long timeoutNanos) {
    Slot slot = new Slot(size, timeoutNanos);
    if (context.isClosed()) {
      slot.admission.completeExceptionally(context.createClosedFailure());
    } else if (waitingSlots.isEmpty() && hasCapacity()) {
      admitSlot(slot);
      slot.admission.complete(null);
    } else {
      enqueueSlot(slot, context.getNanoTime());
    }
    return slot;
  }

  synchronized long getUsedSize() {
    return usedSize;
  }

  /** See {@link Admission#hasBacklog}. */
  synchronized boolean hasBacklog() {
    Slot oldest = waitingSlots.peek();
    return oldest != null && context.getNanoTime() - oldest.arrivalNanos > BACKLOG_WAIT_NANOS;
  }

  /** Applies the size of the leader's window. */
  void setShare(long share) {
    synchronized (this) {
      limit.setShare(share);
    }
    admitWaitingSlots();
  }

  void refuseWaitingSlots(Supplier<RevmirrorException> cause) {
    removeWaitingSlots(_ -> true)
        .forEach(slot -> slot.admission.completeExceptionally(cause.get()));
  }

  /** A limit may fall below the number of calls that wait for a hot entry without a notice. */
  private boolean hasCapacity() {
    return usedSize < Math.min(limit.getCapacity(), limit.getSize() + sizeWithoutNotice);
  }

  private void enqueueSlot(Slot slot, long nowNanos) {
    if (waitingSlots.isEmpty()) {
      overloadedTimeoutNanos = 0;
      minTimeoutNanos = slot.timeoutNanos;
    } else if (slot.timeoutNanos <= overloadedTimeoutNanos
        && estimateWaitNanos(nowNanos) > slot.timeoutNanos / 2) {
      slot.admission.completeExceptionally(createRefusal(slot));
      return;
    }
    minTimeoutNanos = Math.min(minTimeoutNanos, slot.timeoutNanos);
    slot.arrivalNanos = nowNanos;
    slot.admittedSizeAtArrival = admittedSize;
    waitingSize += slot.size;
    waitingSlots.add(slot);
  }

  /** Extrapolates the rate of admissions since the oldest waiting call arrived. */
  private long estimateWaitNanos(long nowNanos) {
    Slot oldest = waitingSlots.element();
    double admittedSince = (double) Math.max(1, admittedSize - oldest.admittedSizeAtArrival);
    return (long) (waitingSize / admittedSince * (double) (nowNanos - oldest.arrivalNanos));
  }

  private void admitSlot(Slot slot) {
    slot.setCounted(true);
    slot.admissionTick = tickCount;
    admittedSize += slot.size;
    recentSlots.add(slot);
  }

  private void admitWaitingSlots() {
    for (Slot slot = pollAdmittedSlot(); slot != null; slot = pollAdmittedSlot()) {
      slot.admission.complete(null);
    }
  }

  private synchronized @Nullable Slot pollAdmittedSlot() {
    Slot slot = hasCapacity() ? waitingSlots.poll() : null;
    if (slot != null) {
      waitingSize -= slot.size;
      admitSlot(slot);
    }
    return slot;
  }

  private void onTick() {
    releaseSlowSlots();
    removeOverdueSlots(context.getNanoTime())
        .forEach(slot -> slot.admission.completeExceptionally(createRefusal(slot)));
    admitWaitingSlots();
  }

  /** A body that takes longer than a tick, or blocks, must not keep the others from starting. */
  private synchronized void releaseSlowSlots() {
    while (!recentSlots.isEmpty() && recentSlots.element().admissionTick < tickCount) {
      Slot slot = recentSlots.remove();
      if (!slot.isSent) {
        slot.setCounted(false);
      }
    }
    tickCount++;
    limit.shrinkToUsage(usedSize);
  }

  /** Leaves a call the time for a retry, and more on a slow system. */
  private long getMaxWaitNanos(long timeoutNanos) {
    long quarterNanos = timeoutNanos / 4;
    return 3 * quarterNanos - Math.min(quarterNanos, 2 * lastLatencyNanos);
  }

  private synchronized List<Slot> removeOverdueSlots(long nowNanos) {
    Slot oldest = waitingSlots.peek();
    if (oldest == null || nowNanos - oldest.arrivalNanos <= getMaxWaitNanos(minTimeoutNanos)) {
      return List.of();
    }
    List<Slot> overdue =
        removeWaitingSlots(
            slot -> nowNanos - slot.arrivalNanos > getMaxWaitNanos(slot.timeoutNanos));
    for (Slot slot : overdue) {
      overloadedTimeoutNanos = Math.max(overloadedTimeoutNanos, slot.timeoutNanos);
    }
    return overdue;
  }

  private synchronized List<Slot> removeWaitingSlots(Predicate<Slot> condition) {
    List<Slot> removed = new ArrayList<>();
    waitingSlots.removeIf(slot -> condition.test(slot) && removed.add(slot));
    removed.forEach(slot -> waitingSize -= slot.size);
    return removed;
  }

  private static RevmirrorException createRefusal(Slot slot) {
    return Failures.fromCode(
        ErrorCode.OVERLOADED,
        "the wait behind this client's other commits would take much of the timeout of "
            + NANOSECONDS.toMillis(slot.timeoutNanos)
            + " ms");
  }
}

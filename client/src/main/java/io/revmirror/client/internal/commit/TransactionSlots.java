package io.revmirror.client.internal.commit;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one transaction holds of its client's windows. Its first attempt counts from the start of
 * the body until it is visible, has conflicted or waits for a hot entry. Retries do not count,
 * since the leader paces them. A large request counts by its bytes instead, so that a bulk job does
 * not hold up the small transactions of its client.
 */
public final class TransactionSlots {
  private static final int MIN_LARGE_REQUEST_BYTES = 16 << 10;

  /** What a node holds in memory for each read, guard and write, besides its bytes. */
  private static final int ITEM_OVERHEAD_BYTES = 96;

  private final SendWindow.Slot slot;
  private final SendWindow byteWindow;
  private final long timeoutNanos;
  private volatile SendWindow.@Nullable Slot byteSlot;
  private boolean hasSentAttempt;

  TransactionSlots(SendWindow window, SendWindow byteWindow, long timeoutNanos) {
    this.slot = window.requestSlot(1, timeoutNanos);
    this.byteWindow = byteWindow;
    this.timeoutNanos = timeoutNanos;
  }

  /** Completes when the body may run, or fails with the refusal. */
  public CompletableFuture<?> getAdmission() {
    SendWindow.Slot current = byteSlot;
    return current == null ? slot.admission : current.admission;
  }

  /** Returns false if the attempt must be dropped, and repeated after {@link #getAdmission}. */
  public boolean tryMarkSent(CommitPayload payload) {
    long requestBytes = estimateRequestBytes(payload);
    if (requestBytes >= MIN_LARGE_REQUEST_BYTES) {
      slot.release();
      SendWindow.Slot current = byteSlot;
      if (current == null) {
        current = byteWindow.requestSlot(requestBytes, timeoutNanos);
        byteSlot = current;
      }
      if (!current.isAdmitted()) {
        return false;
      }
      current.markSent();
    } else if (!hasSentAttempt) {
      slot.markSent();
    }
    hasSentAttempt = true;
    return true;
  }

  public boolean isLarge() {
    return byteSlot != null;
  }

  /** Called when an attempt has ended. Any thread may repeat the call. */
  public void releaseSlots() {
    forEachSlot(SendWindow.Slot::release);
  }

  /** Called instead of {@link #releaseSlots} when a saved attempt is visible. */
  public void onVisible() {
    forEachSlot(saved -> saved.release(/* isSaved= */ true));
  }

  /** See {@link SendWindow.Slot#reportBusyState}. */
  boolean reportBusyState() {
    return slot.reportBusyState();
  }

  /** Called before a {@code beforeCommit} action, which may wait for another commit. */
  void suspendSlots() {
    forEachSlot(SendWindow.Slot::suspend);
  }

  void resumeSlots() {
    forEachSlot(SendWindow.Slot::resume);
  }

  /** Called when the attempt waits for a hot entry. The leader still holds its bytes. */
  void onDeferred() {
    slot.release();
  }

  private void forEachSlot(Consumer<SendWindow.Slot> action) {
    action.accept(slot);
    SendWindow.Slot current = byteSlot;
    if (current != null) {
      action.accept(current);
    }
  }

  private static long estimateRequestBytes(CommitPayload payload) {
    int itemCount =
        payload.readKeys().size()
            + payload.readRanges().size()
            + payload.guards().size()
            + payload.writes().size();
    return (long) ITEM_OVERHEAD_BYTES * itemCount + payload.byteCount();
  }
}

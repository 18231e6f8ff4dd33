package io.revmirror.client.internal.commit;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Bounds the bytes that a client has at the leader, so that the leader never has to stop reading
 * its connection. Further calls wait here, unsent, and can therefore be refused. Loop-confined.
 */
final class SendWindow {
  private record WaitingCall(long byteCount, long refusalNanos, Runnable start, Runnable refusal) {}

  private final Queue<WaitingCall> waitingCalls = new ArrayDeque<>();
  private final long capacityBytes;
  private long usedBytes;
  private boolean isStartingCalls;

  SendWindow(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /**
   * Runs {@code start} once the window has room, or else {@code refusal} at {@code refusalNanos}. A
   * started call must end with {@link #releaseBytes}.
   */
  void addCall(long byteCount, long refusalNanos, Runnable start, Runnable refusal) {
    waitingCalls.add(new WaitingCall(byteCount, refusalNanos, start, refusal));
    startCalls();
  }

  /** Counts a call that starts without waiting. */
  void reserveBytes(long byteCount) {
    usedBytes += byteCount;
  }

  void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
    startCalls();
  }

  void refuseOverdueCalls(long nowNanos) {
    Predicate<WaitingCall> isOverdue = call -> nowNanos - call.refusalNanos() >= 0;
    List<WaitingCall> overdueCalls = waitingCalls.stream().filter(isOverdue).toList();
    waitingCalls.removeIf(isOverdue);
    overdueCalls.forEach(call -> call.refusal().run());
  }

  /** A call may fail, and release its bytes, while it starts. That must not recurse. */
  private void startCalls() {
    if (isStartingCalls) {
      return;
    }
    isStartingCalls = true;
    try {
      while (usedBytes < capacityBytes && !waitingCalls.isEmpty()) {
        WaitingCall call = waitingCalls.remove();
        reserveBytes(call.byteCount());
        call.start().run();
      }
    } finally {
      isStartingCalls = false;
    }
  }
}

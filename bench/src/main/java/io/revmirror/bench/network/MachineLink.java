package io.revmirror.bench.network;

import io.revmirror.bench.system.Timing;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The network link of one emulated machine, which all its connections share. Thread-safe. */
public final class MachineLink {
  private static final Duration CUT_OFF_POLL_INTERVAL = Duration.ofMillis(10);

  private final AtomicLong sendBusyUntilNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong receiveBusyUntilNanos = new AtomicLong(System.nanoTime());
  private volatile LinkConditions conditions = LinkConditions.HEALTHY;

  public void setConditions(LinkConditions conditions) {
    this.conditions = conditions;
  }

  LinkConditions getConditions() {
    return conditions;
  }

  /** Blocks until {@code byteCount} bytes have left this machine. */
  void waitUntilSent(int byteCount) throws InterruptedException {
    waitForTransmission(sendBusyUntilNanos, byteCount);
  }

  void waitUntilReceived(int byteCount) throws InterruptedException {
    waitForTransmission(receiveBusyUntilNanos, byteCount);
  }

  private void waitForTransmission(AtomicLong busyUntilNanos, int byteCount)
      throws InterruptedException {
    while (conditions.isCutOff()) {
      Thread.sleep(CUT_OFF_POLL_INTERVAL);
    }
    long durationNanos = (long) (conditions.nanosPerByte() * byteCount);
    if (durationNanos > 0) {
      Timing.sleepUntil(
          busyUntilNanos.updateAndGet(nanos -> Math.max(nanos, System.nanoTime()) + durationNanos));
    }
  }
}

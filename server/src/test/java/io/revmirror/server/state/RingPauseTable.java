package io.revmirror.server.state;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;

/**
 * Fills a conflict window as a bulk job does, beside a leader's rate of garbage, and prints the
 * stalls of the appending thread. Run it with conf/server-jvm.options and huge pages. See
 * journal/job-stalls.md.
 */
final class RingPauseTable {
  private static final int STEP_COUNT = 10_000;
  private static final int RECORDS_PER_STEP = 100;
  private static final int GARBAGE_BYTES_PER_RECORD = 2000;
  private static final long STALL_NANOS = 4_000_000;

  static volatile byte[] garbage = new byte[0];

  private RingPauseTable() {}

  public static void main(String[] arguments) {
    for (long count = 0; count < 200_000; count++) {
      garbage = new byte[GARBAGE_BYTES_PER_RECORD]; // Touches the young generation.
    }
    var collector = ManagementFactory.getGarbageCollectorMXBeans().getFirst();
    long initialCount = collector.getCollectionCount();
    long initialMillis = collector.getCollectionTime();
    ChangeRing ring = new ChangeRing(128 << 20, 0);
    byte[] position = new byte[26];
    long[] stepNanos = new long[STEP_COUNT];
    for (int step = 0; step < STEP_COUNT; step++) {
      long startNanos = System.nanoTime();
      for (int index = 0; index < RECORDS_PER_STEP; index++) {
        ring.append(step + 1L, 0, step * RECORDS_PER_STEP + index, position, 0, position.length);
        garbage = new byte[GARBAGE_BYTES_PER_RECORD];
      }
      stepNanos[step] = System.nanoTime() - startNanos;
      LockSupport.parkNanos(1_000_000);
    }
    long[] stallNanos = Arrays.stream(stepNanos).filter(nanos -> nanos > STALL_NANOS).toArray();
    System.out.printf(
        "%d pauses, %d ms; %d stalls above 4 ms, %d ms%n",
        collector.getCollectionCount() - initialCount,
        collector.getCollectionTime() - initialMillis,
        stallNanos.length,
        Arrays.stream(stallNanos).sum() / 1_000_000);
  }
}

package io.revmirror.engine.snapshot;

/**
 * Gives the work on one chunk a low priority, by offering the processor to other threads about
 * every 100 microseconds. A priority of the operating system would not do: a starved thread delays
 * every collection in its JVM, whereas one that yields is already at a safepoint. See
 * journal/background-priority.md.
 */
final class ProcessorYielder {
  private static final int ENTRIES_PER_YIELD = 256;

  private final long endNanos;
  private int entryCount;

  /** Yields for {@code durationNanos} from now, so that a saturated machine still progresses. */
  ProcessorYielder(long durationNanos) {
    endNanos = System.nanoTime() + durationNanos;
  }

  void countEntry() {
    if (++entryCount % ENTRIES_PER_YIELD == 0) {
      yieldProcessor();
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // No result depends on the scheduler.
  void yieldProcessor() {
    if (System.nanoTime() - endNanos < 0) {
      Thread.yield();
    }
  }
}

package io.revmirror.bench.reads;

import io.revmirror.bench.reads.Operations.Operation;
import io.revmirror.bench.system.Tasks;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Runs an operation in a closed loop on each of several threads, and counts wrong answers. */
final class OperationTimer {
  private static final int MAX_CALLS_PER_CLOCK_READ = 256;

  private final LongAdder wrongAnswerCount = new LongAdder();

  /** Each measurement continues after the queries of the last, whose rows are still cached. */
  private long firstQuery;

  /** Returns the mean wall-clock time of one call on one thread. */
  double measureCallNanos(Operation operation, int threadCount, long durationNanos)
      throws InterruptedException {
    LongAdder callCount = new LongAdder();
    LongAdder elapsedNanos = new LongAdder();
    CyclicBarrier startBarrier = new CyclicBarrier(threadCount);
    Tasks.runForEach(
        IntStream.range(0, threadCount).boxed().toList(),
        threadCount,
        threadIndex -> {
          long query = firstQuery + (long) threadIndex * Queries.QUERY_COUNT / threadCount;
          startBarrier.await();
          long startNanos = System.nanoTime();
          callCount.add(runUntil(operation.action(), query, startNanos + durationNanos));
          elapsedNanos.add(System.nanoTime() - startNanos);
        });
    firstQuery += callCount.sum() / threadCount;
    return elapsedNanos.doubleValue() / callCount.sum();
  }

  long getWrongAnswerCount() {
    return wrongAnswerCount.sum();
  }

  /** Returns the number of calls. Clock reads thin out as the operation proves to be fast. */
  private long runUntil(IntPredicate action, long startQuery, long deadlineNanos) {
    long callCount = 0;
    do {
      int batchSize = Math.clamp(callCount / 16, 1, MAX_CALLS_PER_CLOCK_READ);
      runBatch(action, startQuery + callCount, batchSize);
      callCount += batchSize;
    } while (System.nanoTime() - deadlineNanos < 0);
    return callCount;
  }

  private void runBatch(IntPredicate action, long startQuery, int batchSize) {
    for (int offset = 0; offset < batchSize; offset++) {
      if (!action.test((int) ((startQuery + offset) % Queries.QUERY_COUNT))) {
        wrongAnswerCount.increment();
      }
    }
  }
}

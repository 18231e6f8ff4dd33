package io.revmirror.systemtests.faults.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Starts an operation on a virtual thread at Poisson arrivals. An arrival is skipped while the
 * concurrency limit is reached. After a pause of the process, the overdue arrivals of the last 100
 * ms start at once, so reads race with the mirror's own threads when it wakes.
 */
final class LoadGenerator {
  private static final int MAX_CONCURRENCY = 256;
  private static final long MAX_BACKLOG_NANOS = MILLISECONDS.toNanos(100);

  private final Semaphore permits = new Semaphore(0);
  private final double meanIntervalNanos;
  private final Consumer<RandomGenerator> operation;
  private volatile boolean isRunning;

  LoadGenerator(double operationsPerSecond, long seed, Consumer<RandomGenerator> operation) {
    this.operation = operation;
    meanIntervalNanos = 1e9 / operationsPerSecond;
    Thread.ofPlatform().daemon().name("load").start(() -> generateArrivals(new Random(seed)));
  }

  void startLoad() {
    if (!isRunning) {
      isRunning = true;
      permits.release(MAX_CONCURRENCY);
    }
  }

  /** Returns once no operation is in flight. */
  void stopLoad() {
    if (isRunning) {
      isRunning = false;
      permits.acquireUninterruptibly(MAX_CONCURRENCY);
    }
  }

  private void generateArrivals(Random random) {
    long dueNanos = System.nanoTime();
    while (true) {
      dueNanos = Math.max(dueNanos, System.nanoTime() - MAX_BACKLOG_NANOS);
      dueNanos += (long) (random.nextExponential() * meanIntervalNanos);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      long operationSeed = random.nextLong();
      if (isRunning && permits.tryAcquire()) {
        Thread.startVirtualThread(() -> runOperation(operationSeed));
      }
    }
  }

  private void runOperation(long seed) {
    try {
      operation.accept(new Random(seed));
    } finally {
      permits.release();
    }
  }
}

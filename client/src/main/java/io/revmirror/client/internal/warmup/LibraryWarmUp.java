package io.revmirror.client.internal.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link WarmUpLoad} in the background, once for each JVM.
 *
 * <p>The JVM optimizes a method after 5,000 calls, so the commit path of a mirror with a moderate
 * rate is compiled in the first burst, in all mirrors of a fleet at once. Compiled code is also
 * discarded at the first branch or class that it has not seen. The load therefore runs the same
 * classes as an application does, sockets included, and takes the branches of a conflict, a full
 * window, a large batch and a failover. See journal/library-warm-up.md.
 */
public final class LibraryWarmUp implements AutoCloseable {
  /** How far a warm-up goes. */
  public enum Goal {
    /** Classes are loaded and call sites linked, which otherwise delays the first commits. */
    LINKED(1),
    /** The optimizing compiler has reached the commit path. */
    COMPILED(90);

    private final int roundCount;

    Goal(int roundCount) {
      this.roundCount = roundCount;
    }
  }

  /** Each JVM takes a random pace, so that mirrors that start together do not compile together. */
  private static final long MAX_ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(300);

  /** The load holds a few MiB, which a smaller heap may not have to spare. */
  private static final long MIN_HEAP_BYTES = 100 << 20;

  /** It exceeds the connect timeout of the load, which is its longest step. */
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(15);

  private static final Logger LOGGER = LoggerFactory.getLogger(LibraryWarmUp.class);

  /** Set while a warm-up runs, and for good once one has failed. */
  private static final AtomicBoolean IS_CLAIMED = new AtomicBoolean(!isUseful());

  /** Only the warm-up that holds the claim writes it. Each continues the previous one. */
  private static volatile int finishedRoundCount;

  private final Goal goal;
  private final Thread thread;
  private volatile boolean isCanceled;

  private LibraryWarmUp(Goal goal) {
    this.goal = goal;
    thread = Thread.ofPlatform().name("revmirror-warm-up").daemon().unstarted(this::runRounds);
  }

  /** Returns whether {@link #tryStart} would start a warm-up now. */
  public static boolean isNeeded(Goal goal) {
    return !IS_CLAIMED.get() && finishedRoundCount < goal.roundCount;
  }

  /** Returns null if another warm-up is running or has finished, or if it is disabled. */
  public static @Nullable LibraryWarmUp tryStart(Goal goal) {
    if (!isNeeded(goal) || !IS_CLAIMED.compareAndSet(false, true)) {
      return null;
    }
    LibraryWarmUp warmUp = new LibraryWarmUp(goal);
    warmUp.thread.start();
    return warmUp;
  }

  /** Cancels the remaining rounds, and waits until all threads and sockets are closed. */
  @Override
  public void close() {
    isCanceled = true;
    LockSupport.unpark(thread);
    try {
      if (!thread.join(CLOSE_TIMEOUT)) {
        LOGGER.warn("{} is still running {} after close", thread.getName(), CLOSE_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** The last test is for a JVM without the optimizing compiler. */
  private static boolean isUseful() {
    return !"false".equals(System.getProperty("revmirror.warmUp"))
        && Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES
        && !System.getProperty("java.vm.info", "").matches(".*(emulated-client|interpreted).*");
  }

  private void runRounds() {
    long intervalNanos = ThreadLocalRandom.current().nextLong(MAX_ROUND_INTERVAL_NANOS);
    try (WarmUpLoad load = WarmUpLoad.start()) {
      while (finishedRoundCount < goal.roundCount && !isCanceled) {
        int roundIndex = finishedRoundCount;
        load.runRound(roundIndex);
        finishedRoundCount = roundIndex + 1;
        if (!isCanceled && goal == Goal.COMPILED) {
          LockSupport.parkNanos(intervalNanos);
        }
      }
      LOGGER.debug("The warm-up has ended with {}", load.getStatistics());
    } catch (RuntimeException | OutOfMemoryError e) {
      LOGGER.debug("The warm-up has failed", e);
      return;
    }
    IS_CLAIMED.set(false);
  }
}

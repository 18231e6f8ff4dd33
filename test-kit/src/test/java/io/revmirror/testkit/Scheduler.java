package io.revmirror.testkit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** The clock, event queue and random source of one run. No two events have the same time. */
public final class Scheduler {
  /** Far above the events of any healthy run, so that a livelock fails instead of hanging. */
  private static final long MAX_EVENT_COUNT = 5_000_000;

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos == other.timeNanos
          ? Long.compare(sequence, other.sequence)
          : Long.compare(timeNanos, other.timeNanos);
    }
  }

  /**
   * The longest delays of threads without a fault, in milliseconds.
   *
   * @param scale multiplies every delay
   */
  public record TaskDelays(
      double preemptionMillis, double taskMillis, double slowTaskMillis, double scale) {
    /** Explores many interleavings. */
    public static final TaskDelays ADVERSARIAL = new TaskDelays(30, 3, 100, 1);

    /** Resembles a machine with spare cores and a solid-state disk. */
    public static final TaskDelays REALISTIC = new TaskDelays(5, 0.6, 3, 1);

    /** Varies the interleaving, but leaves the timing to the timers of the code under test. */
    public static final TaskDelays NEGLIGIBLE = new TaskDelays(5, 0.6, 3, 0.001);
  }

  final TaskDelays taskDelays;
  boolean isRunningEvent;

  private final Queue<Event> events = new PriorityQueue<>();
  private final RandomGenerator random;
  private long nowNanos;
  private long eventCount;
  private long fingerprint;

  public Scheduler(long seed) {
    this(seed, TaskDelays.ADVERSARIAL);
  }

  public Scheduler(long seed, TaskDelays taskDelays) {
    random = new SplittableRandom(seed);
    this.taskDelays = taskDelays;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns a hash of every event time and every sent byte so far. */
  public long getFingerprint() {
    return fingerprint;
  }

  public void schedule(long delayNanos, Runnable action) {
    events.add(
        new Event(nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), eventCount++, action));
  }

  /** Runs events until {@code condition} holds, and returns false if the timeout passes first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().timeNanos() > deadlineNanos) {
        nowNanos = Math.max(nowNanos, deadlineNanos) + 1;
        return false;
      }
      if (eventCount > MAX_EVENT_COUNT) {
        throw new AssertionError("livelock: more than " + MAX_EVENT_COUNT + " events");
      }
      Event event = events.remove();
      nowNanos = Math.max(nowNanos + 1, event.timeNanos());
      addToFingerprint(nowNanos);
      isRunningEvent = true;
      try {
        event.action().run();
      } finally {
        isRunningEvent = false;
      }
    }
    return true;
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  public void runForMillis(long durationMillis) {
    runFor(MILLISECONDS.toNanos(durationMillis));
  }

  /** Runs events until {@code future} is done, and returns its result. */
  public <T> T runUntilDone(CompletableFuture<T> future) {
    if (!runUntil(future::isDone, MINUTES.toNanos(10))) {
      throw new AssertionError("future did not complete within 10 simulated minutes");
    }
    return future.join();
  }

  public boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a log-uniform duration, so that each order of magnitude is equally likely. */
  public long drawNanos(double minMillis, double maxMillis) {
    return (long) (1e6 * minMillis * StrictMath.pow(maxMillis / minMillis, random.nextDouble()));
  }

  void scheduleTask(long stallNanos, long delayNanos, Runnable action) {
    schedule(stallNanos + (long) (delayNanos * taskDelays.scale()), action);
  }

  void addToFingerprint(long value) {
    fingerprint = 31 * fingerprint + value;
  }
}

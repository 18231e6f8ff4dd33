package io.revmirror.bench.worker;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.driver.CommitFailedException;
import io.revmirror.bench.driver.TargetTransaction;
import io.revmirror.bench.system.Tasks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Submits transactions of one kind without waiting for them, and records each. Thread-safe. */
public final class CommitSeries {
  /** With a series' name, the measurement of the times from each scheduled start until its call. */
  public static final String START_DELAY_PREFIX = "startDelayNanos/";

  /** Past this backlog a transaction is not submitted and counts as failed. */
  private static final int MAX_IN_FLIGHT = 20_000;

  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  private record FailedAttempt(CommitFailedException failure, RecordingTransaction attempt) {}

  private final Worker worker;
  private final PhaseRecorder recorder;
  private final Phase phase;
  private final Semaphore inFlightPermits = new Semaphore(MAX_IN_FLIGHT);
  private final AtomicReference<@Nullable Throwable> unexpectedFailure = new AtomicReference<>();
  private final Queue<FailedAttempt> failedAttempts = new ConcurrentLinkedQueue<>();
  private final LongArrayList scheduledNanos = new LongArrayList(MeasuredSamples.INITIAL_CAPACITY);
  private final LongArrayList finishedNanos = new LongArrayList(MeasuredSamples.INITIAL_CAPACITY);
  private final MeasuredSamples startDelayNanos;
  private final LongArrayList revisions = new LongArrayList(MeasuredSamples.INITIAL_CAPACITY);
  private final IntArrayList attemptCounts = new IntArrayList(MeasuredSamples.INITIAL_CAPACITY);
  private final Map<String, Long> failureCounts = new TreeMap<>();

  CommitSeries(Worker worker, PhaseRecorder recorder, Phase phase) {
    this.worker = worker;
    this.recorder = recorder;
    this.phase = phase;
    startDelayNanos = new MeasuredSamples(phase);
  }

  /**
   * Sleeps until {@code offsetNanos}, then starts {@code body}. Latency counts from that offset.
   */
  public void submitAt(long offsetNanos, Consumer<RecordingTransaction> body)
      throws InterruptedException {
    submitAt(offsetNanos, body, () -> {});
  }

  /** Like {@link #submitAt(long, Consumer)}, and calls {@code onFinished} at any outcome. */
  public void submitAt(long offsetNanos, Consumer<RecordingTransaction> body, Runnable onFinished)
      throws InterruptedException {
    submitAt(
        offsetNanos, attempt -> worker.getClient().commitTransaction(attempt), body, onFinished);
  }

  /** Like {@link #submitAt(long, Consumer, Runnable)}, through another client than the worker's. */
  public void submitAt(
      long offsetNanos,
      Function<Consumer<TargetTransaction>, CompletableFuture<Long>> committer,
      Consumer<RecordingTransaction> body,
      Runnable onFinished)
      throws InterruptedException {
    phase.sleepUntil(offsetNanos);
    if (!inFlightPermits.tryAcquire()) {
      addFailure(offsetNanos, 0, "GENERATOR_BACKLOG");
      onFinished.run();
      return;
    }
    Submission submission = new Submission(offsetNanos, body, onFinished);
    long initialCpuNanos = CpuMeter.getThreadCpuNanos();
    long delayNanos = phase.getElapsedNanos() - offsetNanos;
    var _ = committer.apply(submission::runAttempt).whenComplete(submission::recordOutcome);
    recorder.getCpuMeter().addCommitCallSince(initialCpuNanos);
    addStartDelay(offsetNanos, delayNanos);
  }

  private synchronized void addStartDelay(long offsetNanos, long delayNanos) {
    startDelayNanos.addSample(offsetNanos, delayNanos);
  }

  synchronized long[] getStartDelayNanos() {
    return startDelayNanos.toArray();
  }

  /** One transaction. The client orders its attempts and its completion. */
  private final class Submission {
    private final long offsetNanos;
    private final Consumer<RecordingTransaction> body;
    private final Runnable onFinished;
    private @Nullable RecordingTransaction lastAttempt;
    private int attemptCount;

    Submission(long offsetNanos, Consumer<RecordingTransaction> body, Runnable onFinished) {
      this.offsetNanos = offsetNanos;
      this.body = body;
      this.onFinished = onFinished;
    }

    void runAttempt(TargetTransaction transaction) {
      attemptCount++;
      lastAttempt = new RecordingTransaction(worker.getDataset(), transaction);
      body.accept(lastAttempt);
    }

    void recordOutcome(Long revision, @Nullable Throwable failure) {
      if (failure == null) {
        addSample(offsetNanos, revision, attemptCount);
        recorder.recordCommit(requireNonNull(lastAttempt).toRecord(revision));
      } else if (Tasks.unwrapFailure(failure) instanceof CommitFailedException commitFailure) {
        addFailure(offsetNanos, attemptCount, commitFailure.getCode());
        if (lastAttempt != null && commitFailure.isOutcomeUnknown()) {
          failedAttempts.add(new FailedAttempt(commitFailure, lastAttempt));
        }
      } else {
        unexpectedFailure.set(failure);
      }
      inFlightPermits.release();
      onFinished.run();
    }
  }

  private synchronized void addFailure(long offsetNanos, int attemptCount, String code) {
    addSample(offsetNanos, CommitSamples.FAILED, attemptCount);
    if (phase.isMeasured(offsetNanos)) {
      failureCounts.merge(code, 1L, Long::sum);
    }
  }

  private synchronized void addSample(long offsetNanos, long revision, int attemptCount) {
    finishedNanos.add(phase.getElapsedNanos());
    scheduledNanos.add(offsetNanos);
    revisions.add(revision);
    attemptCounts.add(attemptCount);
  }

  /** Waits for every transaction, then records those that committed without an acknowledgement. */
  void drainTransactions() throws Exception {
    if (!inFlightPermits.tryAcquire(MAX_IN_FLIGHT, DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
      throw new TimeoutException(
          "%d transactions have no outcome %d s after the load ended"
              .formatted(
                  MAX_IN_FLIGHT - inFlightPermits.availablePermits(), DRAIN_TIMEOUT.toSeconds()));
    }
    if (unexpectedFailure.get() != null) {
      throw new CompletionException(unexpectedFailure.get());
    }
    for (FailedAttempt failed : failedAttempts) {
      failed
          .failure()
          .resolveOutcome()
          .ifPresent(revision -> recorder.recordCommit(failed.attempt().toRecord(revision)));
    }
  }

  synchronized CommitSamples getSamples() {
    return new CommitSamples(
        scheduledNanos.toLongArray(),
        finishedNanos.toLongArray(),
        revisions.toLongArray(),
        attemptCounts.toIntArray(),
        failureCounts);
  }
}

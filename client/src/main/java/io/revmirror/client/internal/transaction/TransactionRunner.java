package io.revmirror.client.internal.transaction;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.CommitOutcome;
import io.revmirror.client.CommitResult;
import io.revmirror.client.CommitStatistics;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.commit.CommitSender;
import io.revmirror.client.internal.read.ReadBackend;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.delay.RecentLatencies;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts the transactions and resolutions of one client, and counts them. Thread-safe. */
public final class TransactionRunner {
  private static final int LATENCY_WINDOW_SIZE = 16;

  final ClientContext context;
  final ReadBackend backend;
  final CommitSender sender;

  final LongAdder commitCount = new LongAdder();
  final LongAdder totalCommitNanos = new LongAdder();
  final LongAdder conflictCount = new LongAdder();
  final LongAdder failureCount = new LongAdder();

  /** The times of saved small attempts from submission to visibility. */
  private final RecentLatencies latencies = new RecentLatencies(LATENCY_WINDOW_SIZE);

  public TransactionRunner(ClientContext context, ReadBackend backend, CommitSender sender) {
    this.context = context;
    this.backend = backend;
    this.sender = sender;
    // The first commits include connecting and class loading, and must not decide the median.
    for (int index = 0; index < LATENCY_WINDOW_SIZE; index++) {
      latencies.addSample(0);
    }
  }

  public <T extends @Nullable Object> CommitResult<T> runBlocking(
      TransactionOptions options, Function<TransactionBuffer, T> body) {
    CallerExecutor executor = new CallerExecutor();
    CompletableFuture<CommitResult<T>> result =
        new TransactionRun<>(this, options, body, executor).start(true);
    executor.runUntilDone(result);
    return Futures.joinFuture(result);
  }

  public <T extends @Nullable Object> CompletableFuture<CommitResult<T>> runAsync(
      TransactionOptions options, Function<TransactionBuffer, T> body, Executor executor) {
    return new TransactionRun<>(this, options, body, executor)
        .start(!backend.hasBlockingViews() && !backend.isYieldNeeded());
  }

  /** Resolves an attempt; if it committed, later reads in this process include it. */
  public CompletableFuture<CommitOutcome> resolveCommit(TransactionId transactionId) {
    return sender
        .resolveCommit(requireNonNull(transactionId, "transactionId"))
        .thenCompose(outcome -> backend.makeVisible(outcome.revision(), 0).thenApply(_ -> outcome));
  }

  /** Continues the counters of the runner that this one replaces. */
  public void inheritCounters(TransactionRunner previous) {
    commitCount.add(previous.commitCount.sum());
    totalCommitNanos.add(previous.totalCommitNanos.sum());
    conflictCount.add(previous.conflictCount.sum());
    failureCount.add(previous.failureCount.sum());
  }

  public CommitStatistics getStatistics() {
    return new CommitStatistics(
        commitCount.sum(),
        Duration.ofNanos(totalCommitNanos.sum()),
        conflictCount.sum(),
        failureCount.sum());
  }

  synchronized void recordLatency(long latencyNanos) {
    latencies.addSample(latencyNanos);
  }

  synchronized long getMedianLatencyNanos() {
    return latencies.getMedianNanos();
  }
}

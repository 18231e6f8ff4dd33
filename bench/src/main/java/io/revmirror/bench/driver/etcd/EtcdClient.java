package io.revmirror.bench.driver.etcd;

import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.PutRequest;
import io.etcd.jetcd.api.RangeRequest;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import io.grpc.Status;
import io.revmirror.bench.driver.CommitFailedException;
import io.revmirror.bench.driver.TargetClient;
import io.revmirror.bench.driver.TargetTransaction;
import io.revmirror.bench.system.Timing;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The retry loop of a transaction, and the resolution of one whose outcome is unknown. */
abstract class EtcdClient implements TargetClient {
  /** The delay before a retry is uniform below a bound that doubles from this value. */
  private static final long INITIAL_BACK_OFF_NANOS = 2 * Timing.NANOS_PER_MILLISECOND;

  private static final long MAX_BACK_OFF_NANOS = 128 * Timing.NANOS_PER_MILLISECOND;

  /** A Txn that was built from the store's state at {@code readRevision}. */
  record Attempt(TxnRequest request, long readRevision) {}

  final EtcdConnection connection;

  EtcdClient(EtcdConnection connection) {
    this.connection = connection;
  }

  /** Runs {@code body} on the store's state at {@code minRevision} or later. */
  abstract CompletableFuture<Attempt> prepareAttempt(
      Consumer<TargetTransaction> body, long minRevision);

  @Override
  public CompletableFuture<Long> commitTransaction(Consumer<TargetTransaction> body) {
    return runAttempt(
        body,
        0,
        INITIAL_BACK_OFF_NANOS,
        System.nanoTime() + EtcdConnection.COMMIT_TIMEOUT.toNanos());
  }

  private CompletableFuture<Long> runAttempt(
      Consumer<TargetTransaction> body, long minRevision, long backOffNanos, long deadlineNanos) {
    return prepareAttempt(body, minRevision)
        .thenCompose(this::sendAttempt)
        .thenCompose(
            response -> {
              long revision = response.getHeader().getRevision();
              if (response.getSucceeded()) {
                return CompletableFuture.completedFuture(revision);
              }
              if (System.nanoTime() - deadlineNanos > 0) {
                throw new CommitFailedException("CONFLICT");
              }
              return new CompletableFuture<Long>()
                  .completeOnTimeout(
                      revision,
                      ThreadLocalRandom.current().nextLong(backOffNanos),
                      TimeUnit.NANOSECONDS)
                  .thenCompose(
                      _ ->
                          runAttempt(
                              body,
                              revision,
                              Math.min(2 * backOffNanos, MAX_BACK_OFF_NANOS),
                              deadlineNanos));
            });
  }

  private CompletableFuture<TxnResponse> sendAttempt(Attempt attempt) {
    return connection
        .sendTxn(attempt.request())
        .exceptionally(
            failure -> {
              Status.Code code = Status.fromThrowable(failure).getCode();
              // etcd answers "too many requests" before it proposes the Txn.
              throw code == Status.Code.RESOURCE_EXHAUSTED
                  ? new CommitFailedException(code.name())
                  : new CommitFailedException(code.name(), () -> resolveOutcome(attempt));
            });
  }

  /**
   * Searches the history of the attempt's first row for the value, which no other commit writes.
   */
  private OptionalLong resolveOutcome(Attempt attempt) {
    PutRequest put = attempt.request().getSuccess(0).getRequestPut();
    RangeRequest.Builder request = RangeRequest.newBuilder().setKey(put.getKey());
    while (true) {
      List<KeyValue> versions = connection.readRange(request).getKvsList();
      if (versions.isEmpty() || versions.getFirst().getModRevision() <= attempt.readRevision()) {
        return OptionalLong.empty();
      }
      if (versions.getFirst().getValue().equals(put.getValue())) {
        return OptionalLong.of(versions.getFirst().getModRevision());
      }
      request.setRevision(versions.getFirst().getModRevision() - 1).setSerializable(true);
    }
  }

  @Override
  public void close() {
    connection.close();
  }
}

package io.revmirror.client.internal.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.BulkWriter.WriteRange;
import io.revmirror.client.CommitResult;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RejectedException;
import io.revmirror.client.Transaction;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.internal.transaction.TransactionBuffer;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Injects the effects of an {@link OutOfMemoryError} into the transactions of bulk jobs. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BulkJobErrorTest {
  // JUnit aborts the whole run if an OutOfMemoryError leaves a test.
  private final Error error = new InternalError("injected");
  private final OutcomeUnknownException unknownOutcome =
      new OutcomeUnknownException(ErrorCode.OUTCOME_UNKNOWN, new TransactionId(1, 2), "injected");
  private final List<CompletableFuture<?>> results = new ArrayList<>();
  private final List<Runnable> commitActions = new ArrayList<>();
  private final List<Function<Transaction, ?>> bodies = new ArrayList<>();
  private final OverloadBackoff backoff = new OverloadBackoff(CompletableFuture::completedFuture);
  private Supplier<IndexCatalog> catalogReader = () -> IndexCatalog.EMPTY;

  @Test
  void savedCountStopsAtACommitThatFailsWithAnError() {
    BulkWriter writer = startCommits(this::startPendingTransaction, 4);
    commitActions.get(0).run();
    results.get(1).completeExceptionally(error);
    commitActions.get(2).run();
    results.get(3).completeExceptionally(unknownOutcome);

    assertThatThrownBy(writer::flush).isSameAs(error);
    assertThatThrownBy(writer::flush).isSameAs(error);
    writer.close();

    assertThat(writer.getSavedCount()).isEqualTo(1);
    assertThat(writer.getUnresolvedTransactionIds())
        .containsExactly(unknownOutcome.getTransactionId());
  }

  @Test
  void savedRangesIncludeCommitsThatOvertookAFailedGuard() {
    BulkWriter writer = startCommits(this::startPendingTransaction, 6);
    RejectedException rejection = new RejectedException(ErrorCode.GUARD_FAILED, "injected");
    List.of(0, 2, 3, 5).forEach(index -> commitActions.get(index).run());
    List.of(1, 4).forEach(index -> results.get(index).completeExceptionally(rejection));

    assertThatThrownBy(writer::flush).isSameAs(rejection);

    assertThat(writer.getSavedCount()).isEqualTo(1);
    assertThat(writer.getSavedRanges())
        .containsExactly(new WriteRange(0, 1), new WriteRange(2, 4), new WriteRange(5, 6));
  }

  @Test
  void commitWithAFailedGuardIsNotSplit() {
    BulkWriter writer = startCommits(this::startPendingTransaction, 0);
    writer.delete(new byte[1]);
    putLargeRow(writer, 0);
    results
        .getFirst()
        .completeExceptionally(new RejectedException(ErrorCode.GUARD_FAILED, "injected"));

    assertThat(results).hasSize(1);
  }

  @Test
  void errorOnTheCallingThreadFailsTheWriter() {
    catalogReader =
        () -> {
          throw error;
        };
    BulkWriter writer = startCommits(this::startPendingTransaction, 1);
    assertThatThrownBy(() -> putLargeRow(writer, 1)).isSameAs(error);
    catalogReader = () -> IndexCatalog.EMPTY;

    assertThatThrownBy(() -> putLargeRow(writer, 2)).isSameAs(error);
    assertThat(results).hasSize(1);
  }

  @Test
  void commitInFlightStartsNoAttemptAfterAnError() throws ReflectiveOperationException {
    BulkWriter writer = startCommits(this::startPendingTransaction, 3);
    commitActions.get(0).run();
    results.get(1).completeExceptionally(error);
    assertThatThrownBy(writer::flush).isSameAs(error);

    var constructor = TransactionBuffer.class.getDeclaredConstructor(Supplier.class);
    constructor.setAccessible(true);
    try (TransactionBuffer buffer = constructor.newInstance((Supplier<?>) () -> null)) {
      assertThatThrownBy(() -> TransactionScope.runBody(bodies.get(2), buffer))
          .hasMessage("the bulk writer has failed");
    }
  }

  @Test
  void closeEndsIfDependentStagesAreLost() {
    BulkWriter writer = startCommits(this::startTransactionWithLostStages, 1);
    assertThatThrownBy(writer::close).isSameAs(unknownOutcome);
  }

  @Test
  void prefixDeletionEndsIfDependentStagesAreLost() {
    PrefixDeletion deletion =
        new PrefixDeletion(
            this::startTransactionWithLostStages, backoff, TransactionOptions.DEFAULT, new byte[1]);
    assertThatThrownBy(() -> deletion.deleteRows(_ -> {})).isSameAs(unknownOutcome);
  }

  private BulkWriter startCommits(JobTransactions transactions, int commitCount) {
    BulkWriter writer =
        new DefaultBulkWriter(
            /* client= */ null,
            transactions,
            backoff,
            new UniqueIndexCoverage(
                () -> CompletableFuture.completedFuture(catalogReader.get()), () -> false, () -> 0),
            TransactionOptions.DEFAULT,
            new JobGuards(_ -> {}));
    for (int index = 0; index < commitCount; index++) {
      putLargeRow(writer, index);
    }
    return writer;
  }

  /** The row fills one commit. */
  private static void putLargeRow(BulkWriter writer, int index) {
    writer.put(new byte[] {'k', (byte) index}, new byte[32 << 10]);
  }

  private <T> CompletableFuture<CommitResult<T>> startPendingTransaction(
      TransactionOptions unusedOptions, Function<Transaction, T> body) {
    CompletableFuture<CommitResult<T>> result = new CompletableFuture<>();
    @SuppressWarnings("unchecked") // The body of a bulk commit returns its row count.
    T rowCount = (T) Integer.valueOf(1);
    bodies.add(body);
    results.add(result);
    commitActions.add(
        () -> result.complete(new CommitResult<>(rowCount, 2, TransactionId.NONE, 1)));
    return result;
  }

  /**
   * CompletableFuture discards a dependent stage if it cannot allocate the result of that stage.
   */
  private <T> CompletableFuture<CommitResult<T>> startTransactionWithLostStages(
      TransactionOptions unusedOptions, Function<Transaction, T> unusedBody) {
    CompletableFuture<CommitResult<T>> result =
        new CompletableFuture<>() {
          @Override
          public <U> CompletableFuture<U> handle(
              BiFunction<? super CommitResult<T>, Throwable, ? extends U> callback) {
            return new CompletableFuture<>();
          }

          @Override
          public CompletableFuture<CommitResult<T>> exceptionallyCompose(
              Function<Throwable, ? extends CompletionStage<CommitResult<T>>> callback) {
            return new CompletableFuture<>();
          }
        };
    result.completeExceptionally(unknownOutcome);
    return result;
  }
}

package io.revmirror.client;

import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.cluster.ClusterConnections;
import io.revmirror.client.internal.commit.CommitSender;
import io.revmirror.client.internal.commit.StreamedOutcomes;
import io.revmirror.client.internal.read.ReadBackend;
import io.revmirror.client.internal.read.SourceView;
import io.revmirror.client.internal.read.StalenessBound;
import io.revmirror.client.internal.transaction.TransactionRunner;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.security.CertificateStatus;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The operations of {@link Client}, written once over a {@link ReadBackend}. */
abstract class AbstractClient implements Client {
  private final ClientContext context;
  private final ReadBackend backend;
  private final TransactionRunner transactions;

  AbstractClient(
      ClientContext context,
      ClusterConnections cluster,
      ReadBackend backend,
      StreamedOutcomes streamedOutcomes) {
    this.context = context;
    this.backend = backend;
    this.transactions =
        new TransactionRunner(
            context, backend, new CommitSender(context, cluster, streamedOutcomes));
  }

  @Override
  public final <T extends @Nullable Object> ReadResult<T> read(Function<View, T> reader) {
    return readAtLeast(0, reader);
  }

  @Override
  public final <T extends @Nullable Object> ReadResult<T> readFresh(Function<View, T> reader) {
    TransactionScope.requireOutsideBody();
    Futures.joinFuture(backend.waitUntilFresh());
    return read(reader);
  }

  @Override
  public final <T extends @Nullable Object> ReadResult<T> readAtLeast(
      long minRevision, Function<View, T> reader) {
    return runReader(waitForRevisionFloor(minRevision), reader);
  }

  @Override
  public final <T extends @Nullable Object> CompletableFuture<ReadResult<T>> readFreshAsync(
      Function<View, T> reader) {
    TransactionScope.requireOutsideBody();
    long floor = backend.getRevisionFloor();
    return context.continueOnExecutor(backend.waitUntilFresh(), _ -> runReader(floor, reader));
  }

  @Override
  public final <T extends @Nullable Object> CompletableFuture<ReadResult<T>> readAtLeastAsync(
      long minRevision, Function<View, T> reader) {
    TransactionScope.requireOutsideBody();
    long revision = Math.max(minRevision, backend.getRevisionFloor());
    return context.continueOnExecutor(
        backend.waitForRevision(revision), _ -> runReader(revision, reader));
  }

  @Override
  public final Snapshot pinSnapshot() {
    SourceView view = backend.openView(waitForRevisionFloor(0));
    try {
      // A store client's view has no revision until it is first used.
      long _ = view.getRevision();
      return new DefaultSnapshot(view);
    } catch (RuntimeException e) {
      view.close();
      throw e;
    }
  }

  @Override
  public final <T extends @Nullable Object> CommitResult<T> transact(
      TransactionOptions options, Function<Transaction, T> body) {
    TransactionScope.requireOutsideBody();
    return transactions.runBlocking(options, buffer -> TransactionScope.runBody(body, buffer));
  }

  @Override
  public final <T extends @Nullable Object> CompletableFuture<CommitResult<T>> transactAsync(
      TransactionOptions options, Function<Transaction, T> body) {
    TransactionScope.requireOutsideBody();
    return transactions.runAsync(options, buffer -> TransactionScope.runBody(body, buffer));
  }

  @Override
  public final CommitOutcome resolveCommit(TransactionId transactionId) {
    return Futures.joinFuture(transactions.resolveCommit(transactionId));
  }

  @Override
  public final CompletableFuture<CommitOutcome> resolveCommitAsync(TransactionId transactionId) {
    return context.continueOnExecutor(
        transactions.resolveCommit(transactionId), outcome -> outcome);
  }

  @Override
  public final CommitStatistics getCommitStatistics() {
    return transactions.getStatistics();
  }

  @Override
  public final Optional<Instant> getCertificateExpiry() {
    return context.getEnvironment().getCertificateStatus().map(CertificateStatus::expiry);
  }

  @Override
  public final CompletableFuture<@Nullable Void> closeAsync() {
    return context.closeAsync();
  }

  @Override
  public final void close() {
    context.close();
  }

  private long waitForRevisionFloor(long minRevision) {
    TransactionScope.requireOutsideBody();
    long revision = Math.max(minRevision, backend.getRevisionFloor());
    if (backend.isBehind(revision)) {
      Futures.joinFuture(backend.waitForRevision(revision));
    }
    return revision;
  }

  private <T extends @Nullable Object> ReadResult<T> runReader(
      long minRevision, Function<View, T> reader) {
    try (SourceView view = backend.openView(minRevision)) {
      T value;
      try {
        value = reader.apply(new DefaultView(view));
      } catch (Throwable e) {
        StalenessBound.checkFailedCallback(view, e);
        throw e;
      }
      long revision = view.getRevision();
      view.checkStaleness();
      return new ReadResult<>(value, revision);
    }
  }
}

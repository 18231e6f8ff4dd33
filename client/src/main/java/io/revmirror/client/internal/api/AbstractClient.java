package io.revmirror.client.internal.api;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.ChangeFeed;
import io.revmirror.client.Client;
import io.revmirror.client.CommitOutcome;
import io.revmirror.client.CommitResult;
import io.revmirror.client.CommitStatistics;
import io.revmirror.client.DeletionResult;
import io.revmirror.client.FeedOptions;
import io.revmirror.client.Keyspace;
import io.revmirror.client.ReadResult;
import io.revmirror.client.RowGuards;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Transaction;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.internal.ClientContext;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.propagation.PropagationBarriers;
import io.revmirror.client.internal.read.ReadBackend;
import io.revmirror.client.internal.read.SourceView;
import io.revmirror.client.internal.read.StalenessBound;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.security.CertificateStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The operations of {@link Client}, written once over a {@link ReadBackend}. */
abstract class AbstractClient implements Client {
  private final ClientSupervisor supervisor;

  private final Scope scope;

  AbstractClient(ClientSupervisor supervisor, Scope scope) {
    this.scope = scope;
    this.supervisor = supervisor;
  }

  final ClientComponents getComponents() {
    return supervisor.getComponents();
  }

  final ClientContext getContext() {
    return getComponents().context();
  }

  @Override
  public final <T extends @Nullable Object> ReadResult<T> read(Function<View, T> reader) {
    return readAtLeast(0, reader);
  }

  @Override
  public final <T extends @Nullable Object> ReadResult<T> readFresh(Function<View, T> reader) {
    TransactionScope.requireOutsideBody();
    Futures.joinFuture(getBackend().waitUntilFresh());
    return read(reader);
  }

  @Override
  public final <T extends @Nullable Object> ReadResult<T> readAtLeast(
      long minRevision, Function<View, T> reader) {
    return runReader(minRevision, waitForMinRevision(minRevision), reader);
  }

  @Override
  public final <T extends @Nullable Object> CompletableFuture<ReadResult<T>> readFreshAsync(
      Function<View, T> reader) {
    TransactionScope.requireOutsideBody();
    long minRevision = getBackend().getMinReadRevision();
    return getContext()
        .continueOnExecutor(
            getBackend().waitUntilFresh(),
            getContext().getConfig().readTimeoutNanos(),
            _ -> runReader(0, minRevision, reader));
  }

  @Override
  public final <T extends @Nullable Object> CompletableFuture<ReadResult<T>> readAtLeastAsync(
      long minRevision, Function<View, T> reader) {
    TransactionScope.requireOutsideBody();
    long revision = Math.max(minRevision, getBackend().getMinReadRevision());
    return getContext()
        .continueOnExecutor(
            getBackend().waitForRevision(revision),
            getContext().getConfig().readTimeoutNanos(),
            _ -> runReader(minRevision, revision, reader));
  }

  @Override
  public final Snapshot pinSnapshot() {
    try {
      return openSnapshot();
    } catch (UnavailableException e) {
      // A request that waited through an election cannot show that its reply is recent (P8).
      if (e.getCode() != ErrorCode.STALE || !getBackend().hasBlockingViews()) {
        throw e;
      }
      return openSnapshot();
    }
  }

  private Snapshot openSnapshot() {
    SourceView view = getBackend().openView(waitForMinRevision(0), 0);
    try {
      // A store client's view has no revision until it is first used.
      long _ = view.getRevision();
      view.checkStaleness();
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
    return getComponents()
        .transactions()
        .runBlocking(options, buffer -> TransactionScope.runBody(body, buffer));
  }

  @Override
  public final <T extends @Nullable Object> CompletableFuture<CommitResult<T>> transactAsync(
      TransactionOptions options, Function<Transaction, T> body) {
    return startTransaction(options, body, getContext().getConfig().executor());
  }

  @Override
  public final CommitOutcome resolveCommit(TransactionId transactionId) {
    TransactionScope.requireOutsideBody();
    return Futures.joinFuture(getComponents().transactions().resolveCommit(transactionId));
  }

  @Override
  public final CompletableFuture<CommitOutcome> resolveCommitAsync(TransactionId transactionId) {
    TransactionScope.requireOutsideBody();
    return getContext()
        .continueOnExecutor(
            getComponents().transactions().resolveCommit(transactionId),
            getContext().getConfig().commitTimeoutNanos(),
            outcome -> outcome);
  }

  @Override
  public final void waitForPropagation(long revision) {
    TransactionScope.requireOutsideBody();
    Futures.joinFuture(getComponents().barriers().startBarrier(revision));
  }

  @Override
  public final CompletableFuture<@Nullable Void> waitForPropagationAsync(long revision) {
    TransactionScope.requireOutsideBody();
    PropagationBarriers barriers = getComponents().barriers();
    return getContext()
        .<@Nullable Void, @Nullable Void>continueOnExecutor(
            barriers.startBarrier(revision), barriers.getTimeoutNanos(), _ -> null);
  }

  @Override
  public final long waitForIndex(String indexName, Duration timeout) {
    TransactionScope.requireOutsideBody(); // The reads run on other threads.
    return Client.super.waitForIndex(indexName, timeout);
  }

  @Override
  public final CommitResult<@Nullable Void> createKeyspace(
      TransactionOptions options, String prefix) {
    return new KeyspaceOperations(this).createKeyspace(options, prefix);
  }

  @Override
  public final CommitResult<@Nullable Void> dropKeyspace(
      TransactionOptions options, String prefix) {
    return new KeyspaceOperations(this).dropKeyspace(options, prefix);
  }

  @Override
  public final ReadResult<List<Keyspace>> listKeyspaces() {
    return new KeyspaceOperations(this).listKeyspaces();
  }

  @Override
  public final Keyspace waitForKeyspace(String prefix, Duration timeout) {
    return new KeyspaceOperations(this).waitForKeyspace(prefix, timeout);
  }

  @Override
  public final DeletionResult deletePrefix(
      TransactionOptions options, byte[] prefix, Consumer<DeletionResult> progressListener) {
    return new PrefixDeletion(this::startJobTransaction, createBackoff(), options, prefix)
        .deleteRows(progressListener);
  }

  @Override
  public final CommitResult<@Nullable Void> setSchema(
      TransactionOptions options, String prefix, String document, LongConsumer progressListener) {
    return Schemas.setSchema(this, options, prefix, document, progressListener);
  }

  @Override
  public final CommitResult<@Nullable Void> dropSchema(TransactionOptions options, String prefix) {
    return Schemas.dropSchema(this, options, prefix);
  }

  @Override
  public final ReadResult<List<SchemaDefinition>> listSchemas() {
    return Schemas.listSchemas(this);
  }

  @Override
  public final BulkWriter openBulkWriter(TransactionOptions options, Consumer<RowGuards> guards) {
    return new DefaultBulkWriter(
        this,
        this::startJobTransaction,
        createBackoff(),
        createUniqueIndexCoverage(),
        options,
        new JobGuards(guards));
  }

  @Override
  public final ChangeFeed subscribe(FeedOptions options) {
    TransactionScope.requireOutsideBody();
    return supervisor.openFeed(options, scope);
  }

  @Override
  public final CommitStatistics getCommitStatistics() {
    return getComponents().transactions().getStatistics();
  }

  @Override
  public final Optional<Instant> getCertificateExpiry() {
    return getContext().getEnvironment().getCertificateStatus().map(CertificateStatus::expiry);
  }

  @Override
  public final CompletableFuture<@Nullable Void> closeAsync() {
    return supervisor.closeAsync();
  }

  @Override
  public final void close() {
    supervisor.close();
  }

  final ReadBackend getBackend() {
    return getComponents().backend();
  }

  private <T extends @Nullable Object> CompletableFuture<CommitResult<T>> startTransaction(
      TransactionOptions options, Function<Transaction, T> body, Executor executor) {
    TransactionScope.requireOutsideBody();
    return getComponents()
        .transactions()
        .runAsync(options, buffer -> TransactionScope.runBody(body, buffer), executor);
  }

  private <T> CompletableFuture<CommitResult<T>> startJobTransaction(
      TransactionOptions options, Function<Transaction, T> body) {
    return startTransaction(options, body, getContext().getJobExecutor());
  }

  private OverloadBackoff createBackoff() {
    return new OverloadBackoff(delayNanos -> getContext().startDelay(delayNanos));
  }

  private UniqueIndexCoverage createUniqueIndexCoverage() {
    return new UniqueIndexCoverage(
        // A partial mirror never has the complete catalog.
        scope.isAll() ? this::readFreshCatalog : CompletableFuture::new,
        () ->
            getContext()
                .getEnvironment()
                .getCertificateStatus()
                .filter(CertificateStatus::hasKeyPrefixes)
                .isPresent(),
        () -> getContext().getNanoTime());
  }

  private CompletableFuture<IndexCatalog> readFreshCatalog() {
    long minRevision = getBackend().getMinReadRevision();
    return getContext()
        .continueOnExecutor(
            getContext().getJobExecutor(),
            getBackend().waitUntilFresh(),
            getContext().getConfig().readTimeoutNanos(),
            _ ->
                runReader(0, minRevision, view -> ((DefaultView) view).getSource().getCatalog())
                    .value());
  }

  final long waitForMinRevision(long minRevision) {
    TransactionScope.requireOutsideBody();
    long revision = Math.max(minRevision, getBackend().getMinReadRevision());
    if (getBackend().isBehind(revision)) {
      Futures.joinFuture(getBackend().waitForRevision(revision));
    }
    return revision;
  }

  /** {@code minRevision} is at least the caller's {@code requestedRevision}. */
  private <T extends @Nullable Object> ReadResult<T> runReader(
      long requestedRevision, long minRevision, Function<View, T> reader) {
    return runReader(getBackend().openView(minRevision, requestedRevision), reader);
  }

  /** Closes {@code view}. */
  static <T extends @Nullable Object> ReadResult<T> runReader(
      SourceView view, Function<View, T> reader) {
    try (view) {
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

package io.revmirror.client;

import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.SchemaDefinition;
import io.revmirror.engine.model.TransactionId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The operations that {@link Mirror} and {@link StoreClient} share. All are thread-safe, and the
 * blocking ones suit virtual threads.
 *
 * <p>A failed operation throws a {@link RevmirrorException}, or completes its future with one. The
 * asynchronous methods never block. Blocking methods end within their timeout; an interrupt does
 * not end them early, and the interrupt status is preserved.
 */
public interface Client extends AutoCloseable {

  /**
   * Runs {@code reader} on a view of one revision. The revision is at most 2 s stale, and at least
   * as new as every revision that this process has read or committed before the call.
   *
   * <p>The view is valid only until {@code reader} returns. Staleness is checked again at that
   * point, so use {@link #pinSnapshot()} for reads that take longer than about a second.
   *
   * @throws UnavailableException if no such revision is available
   */
  <T extends @Nullable Object> ReadResult<T> read(Function<View, T> reader);

  /** Like {@link #read}, at a revision that includes every commit saved before the call. */
  <T extends @Nullable Object> ReadResult<T> readFresh(Function<View, T> reader);

  /**
   * Like {@link #read}, at {@code minRevision} or later. Pass a revision from another process to
   * read at least what it has read or committed.
   */
  <T extends @Nullable Object> ReadResult<T> readAtLeast(
      long minRevision, Function<View, T> reader);

  /** The non-blocking form of {@link #read}. */
  default <T extends @Nullable Object> CompletableFuture<ReadResult<T>> readAsync(
      Function<View, T> reader) {
    return readAtLeastAsync(0, reader);
  }

  /** The non-blocking form of {@link #readFresh}. */
  <T extends @Nullable Object> CompletableFuture<ReadResult<T>> readFreshAsync(
      Function<View, T> reader);

  /** The non-blocking form of {@link #readAtLeast}. */
  <T extends @Nullable Object> CompletableFuture<ReadResult<T>> readAtLeastAsync(
      long minRevision, Function<View, T> reader);

  /** Holds the revision that {@link #read} would use now, until the snapshot is closed. */
  Snapshot pinSnapshot();

  /**
   * Runs {@code body} on the calling thread and commits its writes as one serializable transaction.
   * If anything it read has changed, {@code body} runs again on a newer revision, so it must have
   * no other side effects. It never runs again while an earlier attempt could still commit.
   *
   * <p>{@code body} must read and write through its {@link Transaction} only. On its thread, any
   * client, snapshot or other view throws {@link IllegalStateException}.
   *
   * <p>On return the commit is saved on a majority of nodes, and every later read in this process
   * includes it. An exception from {@code body} discards its writes and propagates. Whatever the
   * call returns or throws holds at a revision that includes every commit saved before it. So on a
   * mirror a body that writes nothing, throws, or asks for the revision or the indexes waits for
   * the store like {@link #readFresh}, and runs once more if the store has moved on. Use {@link
   * #read} for local reads.
   *
   * @throws ConflictException if attempts still conflict at the commit timeout
   * @throws RejectedException if a guard, a unique index or a limit rejects the commit
   * @throws UnavailableException if the commit was refused and did not take effect
   * @throws OutcomeUnknownException if the outcome is still unknown at the commit timeout
   */
  default <T extends @Nullable Object> CommitResult<T> transact(Function<Transaction, T> body) {
    return transact(TransactionOptions.DEFAULT, body);
  }

  /** Like {@link #transact(Function)}, with {@code options}. */
  <T extends @Nullable Object> CommitResult<T> transact(
      TransactionOptions options, Function<Transaction, T> body);

  /**
   * The non-blocking form of {@link #transact}. A mirror may run the first attempt on the calling
   * thread; everything else runs on the {@linkplain ClientBuilder#executor executor}. Concurrent
   * transactions commit in any order.
   *
   * <p>Cancelling the returned future fails while an attempt may commit; if it succeeds, the
   * transaction has no effect. After {@code orTimeout} nothing more is sent, and an attempt that
   * may commit is named by a suppressed {@link OutcomeUnknownException}.
   */
  default <T extends @Nullable Object> CompletableFuture<CommitResult<T>> transactAsync(
      Function<Transaction, T> body) {
    return transactAsync(TransactionOptions.DEFAULT, body);
  }

  /** Like {@link #transactAsync(Function)}, with {@code options}. */
  <T extends @Nullable Object> CompletableFuture<CommitResult<T>> transactAsync(
      TransactionOptions options, Function<Transaction, T> body);

  /** Runs {@link #transact} with a body that returns no value. */
  default CommitResult<@Nullable Void> write(Consumer<Transaction> body) {
    return write(TransactionOptions.DEFAULT, body);
  }

  /** Like {@link #write(Consumer)}, with {@code options}. */
  default CommitResult<@Nullable Void> write(
      TransactionOptions options, Consumer<Transaction> body) {
    return this.<@Nullable Void>transact(
        options,
        transaction -> {
          body.accept(transaction);
          return null;
        });
  }

  /** Commits one row, replacing any existing value. */
  default CommitResult<@Nullable Void> put(byte[] key, byte[] value) {
    return write(transaction -> transaction.put(key, value));
  }

  /** Commits one row of {@code table}, replacing any existing value. */
  default <T> CommitResult<@Nullable Void> put(Table<T> table, String key, T value) {
    return write(transaction -> transaction.put(table, key, value));
  }

  /**
   * Commits the deletion of one row. {@link CommitResult#deletedCount} tells whether it existed.
   */
  default CommitResult<@Nullable Void> delete(byte[] key) {
    return write(transaction -> transaction.delete(key));
  }

  /** Commits the deletion of one row of {@code table}. */
  default CommitResult<@Nullable Void> delete(Table<?> table, String key) {
    return write(transaction -> transaction.delete(table, key));
  }

  /**
   * Returns the final outcome of an attempt by any process. An attempt that has not committed yet
   * is fenced first, so that it never can.
   *
   * @throws OutcomeUnknownException with {@code OUTCOME_EXPIRED} if the store no longer knows
   * @throws UnavailableException if no leader answered; call again
   */
  CommitOutcome resolveCommit(TransactionId transactionId);

  /** The non-blocking form of {@link #resolveCommit}. */
  CompletableFuture<CommitOutcome> resolveCommitAsync(TransactionId transactionId);

  /**
   * Waits until no mirror or store client, in any process, can begin a read below {@code revision}.
   * Pass the revision of a commit that revokes a permission. Reads and snapshots that have already
   * begun are not affected. It needs the writer role.
   *
   * <p>Once the leader has answered, which the commit timeout bounds, a mirror or node that does
   * not respond delays the return by about 2 s.
   *
   * @throws UnavailableException if no majority is reachable; call again
   * @throws RejectedException with {@code FUTURE_REVISION} if {@code revision} is not committed
   */
  void waitForPropagation(long revision);

  /** The non-blocking form of {@link #waitForPropagation}. */
  CompletableFuture<@Nullable Void> waitForPropagationAsync(long revision);

  /**
   * Creates an index and returns while existing rows are still being indexed; see {@link
   * #waitForIndex}. Creating an index that exists with an equal {@code spec} changes nothing and
   * needs no admin role.
   */
  default CommitResult<@Nullable Void> createIndex(IndexSpec spec) {
    return IndexCreator.createIndex(this, spec);
  }

  /**
   * Declares a key prefix that partial mirrors can hold, and returns while the nodes prepare it;
   * see {@link #waitForKeyspace}. Creating one that exists changes nothing and needs no admin role.
   *
   * @throws RejectedException with {@code INVALID_KEY} if {@code prefix} overlaps another keyspace
   */
  CommitResult<@Nullable Void> createKeyspace(TransactionOptions options, String prefix);

  default CommitResult<@Nullable Void> createKeyspace(String prefix) {
    return createKeyspace(TransactionOptions.DEFAULT, prefix);
  }

  /** Drops a keyspace. Its rows stay, and its partial mirrors refuse reads within 2 s. */
  CommitResult<@Nullable Void> dropKeyspace(TransactionOptions options, String prefix);

  default CommitResult<@Nullable Void> dropKeyspace(String prefix) {
    return dropKeyspace(TransactionOptions.DEFAULT, prefix);
  }

  /** Asks the nodes for the keyspaces that this identity may read, in order of their prefixes. */
  ReadResult<List<Keyspace>> listKeyspaces();

  /**
   * Waits until mirrors can load a keyspace, which takes as long as a checkpoint.
   *
   * @throws RejectedException with {@code KEYSPACE_NOT_FOUND}
   * @throws UnavailableException after {@code timeout} or an interrupt
   */
  Keyspace waitForKeyspace(String prefix, Duration timeout);

  /** Drops an index. Transactions that have read it conflict. */
  default CommitResult<@Nullable Void> dropIndex(String indexName) {
    return write(transaction -> transaction.dropIndex(indexName));
  }

  /**
   * Waits until an index answers queries, and returns a revision at which it does.
   *
   * @throws RejectedException if the index does not exist or its build failed
   * @throws UnavailableException after {@code timeout} or an interrupt, with {@code
   *     INDEX_NOT_READY} or the code of the last refused query
   */
  default long waitForIndex(String indexName, Duration timeout) {
    return IndexWaiter.waitForIndex(this, indexName, timeout);
  }

  /**
   * Requires every row whose raw key starts with {@code prefix} to satisfy the JSON Schema 2020-12
   * {@code document}. It waits until the store has checked the existing rows, and returns a
   * revision at which the schema is in force. Meanwhile, writes must satisfy both it and the one it
   * replaces. Any role may set the text that is in force, which returns without a check. An admin
   * thereby also ends a running or failed check of another text, and restarts a failed recheck.
   *
   * @throws RejectedException with {@code INVALID_VALUE} if {@code document} is refused or existing
   *     rows violate it. The message names up to 100 of them, and the previous schema remains.
   * @throws UnavailableException after an interrupt, or 30 s without a majority; call again
   */
  default CommitResult<@Nullable Void> setSchema(String prefix, String document) {
    return setSchema(TransactionOptions.DEFAULT, prefix, document, _ -> {});
  }

  /**
   * Like {@link #setSchema(String, String)}, with {@code options}. It passes the count of checked
   * rows to {@code progressListener} on the calling thread, a few times a second.
   */
  CommitResult<@Nullable Void> setSchema(
      TransactionOptions options, String prefix, String document, LongConsumer progressListener);

  /**
   * Drops the schema of exactly {@code prefix}, and ends its check.
   *
   * @throws RejectedException with {@code PRECONDITION_FAILED} if it has none
   */
  default CommitResult<@Nullable Void> dropSchema(String prefix) {
    return dropSchema(TransactionOptions.DEFAULT, prefix);
  }

  /** Like {@link #dropSchema(String)}, with {@code options}. */
  CommitResult<@Nullable Void> dropSchema(TransactionOptions options, String prefix);

  /** Returns the current schemas whose whole prefix this identity may read. */
  ReadResult<List<SchemaDefinition>> listSchemas();

  /**
   * Deletes every row whose raw key starts with the non-empty {@code prefix}, in key order and in
   * many commits. A row written meanwhile may remain. The history records the prefix, so a revert
   * restores no key under it. After a failure, call it again.
   */
  default DeletionResult deletePrefix(byte[] prefix) {
    return deletePrefix(prefix, _ -> {});
  }

  /**
   * Like {@link #deletePrefix(byte[])}, and passes the running total to {@code progressListener} on
   * the calling thread after each commit. An exception from it ends the deletion and propagates.
   */
  default DeletionResult deletePrefix(byte[] prefix, Consumer<DeletionResult> progressListener) {
    return deletePrefix(TransactionOptions.DEFAULT, prefix, progressListener);
  }

  /** Like {@link #deletePrefix(byte[], Consumer)}, with {@code options} for each commit. */
  DeletionResult deletePrefix(
      TransactionOptions options, byte[] prefix, Consumer<DeletionResult> progressListener);

  /** Returns a writer for jobs that are too large for one commit. */
  default BulkWriter openBulkWriter() {
    return openBulkWriter(TransactionOptions.DEFAULT);
  }

  /** Like {@link #openBulkWriter()}, with {@code options} for each commit. */
  default BulkWriter openBulkWriter(TransactionOptions options) {
    return openBulkWriter(options, _ -> {});
  }

  /**
   * Like {@link #openBulkWriter(TransactionOptions)}, for a job that holds a lock. {@code guards}
   * runs once, during this call, and each commit is saved only if all that it requires is true at
   * that commit's revision. Otherwise the writer fails with {@code GUARD_FAILED}, and {@link
   * BulkWriter#getSavedRanges} lists the saved writes.
   */
  BulkWriter openBulkWriter(TransactionOptions options, Consumer<RowGuards> guards);

  /**
   * Opens a feed of the commits after the start in {@code options}, on connections of its own. It
   * returns once the store has confirmed that start. Closing this client closes the feed.
   *
   * @throws RejectedException with {@code HISTORY_MISMATCH} if the start is of another cluster, or
   *     of a commit that this one may have lost
   * @throws UnavailableException if no majority answers within 10 s
   */
  ChangeFeed subscribe(FeedOptions options);

  /** Returns the counters of this client's transactions. */
  CommitStatistics getCommitStatistics();

  /** Returns when the certificate that this client presents expires, or empty without TLS. */
  Optional<Instant> getCertificateExpiry();

  /** The non-blocking form of {@link #close}. */
  CompletableFuture<@Nullable Void> closeAsync();

  /**
   * Releases connections, threads and memory. Commits in flight fail with {@link
   * OutcomeUnknownException}; later calls fail with {@code CLOSED}.
   */
  @Override
  void close();
}

package io.revmirror.client.internal.api;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.Engine;
import io.revmirror.engine.model.TransactionId;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link BulkWriter}. */
final class DefaultBulkWriter extends BulkWriter {
  /**
   * Small enough that a transaction behind one commit waits under a millisecond, and large enough
   * that the leader paces it as expensive.
   */
  private static final int TARGET_COMMIT_BYTES = 32 << 10;

  /** Enough that the leader has commits to validate while its batches are replicated. */
  private static final int MAX_COMMITS_IN_FLIGHT = 48;

  private static final int MAX_BYTES_IN_FLIGHT = 6 << 20;

  private final JobTransactions transactions;
  private final OverloadBackoff backoff;
  private final UniqueIndexCoverage uniqueIndexes;
  private final TransactionOptions options;
  private final JobGuards guards;
  private final Deque<BulkCommit> commitsInFlight = new ArrayDeque<>();
  private final Set<ByteBuffer> keysInFlight = new HashSet<>();
  private final AtomicLong revision = new AtomicLong();
  private BulkCommit openCommit;
  private long writeCount;
  private long savedCount;
  private @Nullable Throwable failure;
  private boolean isClosed;

  /** Whether a call has thrown {@code failure}, after which no commit starts another attempt. */
  private volatile boolean isAbandoned;

  DefaultBulkWriter(
      Client client,
      JobTransactions transactions,
      OverloadBackoff backoff,
      UniqueIndexCoverage uniqueIndexes,
      TransactionOptions options,
      JobGuards guards) {
    this.guards = guards;
    this.transactions = transactions;
    this.backoff = backoff;
    this.uniqueIndexes = uniqueIndexes;
    this.options = options;
    this.openCommit = createCommit();
  }

  @Override
  public void put(byte[] key, byte[] value) {
    addWrite(key.clone(), value.clone());
  }

  @Override
  public <T> void put(Table<T> table, String key, T value) {
    byte[] rawKey = table.toRawKey(key);
    addWrite(rawKey, DefaultTable.from(table).encodeValue(rawKey, value));
  }

  @Override
  public void delete(byte[] key) {
    addWrite(key.clone(), null);
  }

  @Override
  public void delete(Table<?> table, String key) {
    addWrite(table.toRawKey(key), null);
  }

  @Override
  public long flush() {
    requireUsable();
    try {
      sendOpenCommit();
      while (!commitsInFlight.isEmpty()) {
        waitForOldestCommit();
      }
    } catch (RuntimeException | Error e) {
      failJob(e);
      throw e;
    }
    uniqueIndexes.invalidateCatalog();
    return Math.max(revision.get(), Engine.INITIAL_REVISION);
  }

  @Override
  public long getSavedCount() {
    return savedCount;
  }

  @Override
  public List<WriteRange> getSavedRanges() {
    List<WriteRange> ranges = new ArrayList<>();
    appendRange(ranges, new WriteRange(0, savedCount));
    if (failure != null) {
      for (BulkCommit commit : commitsInFlight) {
        var _ = commit.waitForFailure();
        appendRange(ranges, commit.getSavedRange());
      }
    }
    return List.copyOf(ranges);
  }

  @Override
  public List<TransactionId> getUnresolvedTransactionIds() {
    return failure == null
        ? List.of()
        : waitForUnknownOutcomes().stream().map(OutcomeUnknownException::getTransactionId).toList();
  }

  @Override
  public void close() {
    if (failure == null && !isClosed) {
      flush();
    }
    isClosed = true;
  }

  /** Merges {@code range} with the last of {@code ranges} if they overlap or are adjacent. */
  private static void appendRange(List<WriteRange> ranges, WriteRange range) {
    if (!ranges.isEmpty() && ranges.getLast().end() >= range.start()) {
      ranges.add(new WriteRange(ranges.removeLast().start(), range.end()));
    } else if (range.start() < range.end()) {
      ranges.add(range);
    }
  }

  private void addWrite(byte[] key, byte @Nullable [] value) {
    requireUsable();
    guards.requireUnguardedKey(key);
    try {
      // Pipelined commits can be reordered by a retry, so no two of them may share a key.
      while (keysInFlight.contains(ByteBuffer.wrap(key))) {
        waitForOldestCommit();
      }
      openCommit.addWrite(key, value);
      writeCount++;
      if (openCommit.getByteCount() >= TARGET_COMMIT_BYTES) {
        sendOpenCommit();
      }
    } catch (RuntimeException | Error e) {
      failJob(e);
      throw e;
    }
  }

  private BulkCommit createCommit() {
    return new BulkCommit(
        transactions, backoff, options, guards, revision, () -> isAbandoned, writeCount);
  }

  private void sendOpenCommit() {
    if (openCommit.getByteCount() == 0) {
      return;
    }
    while (commitsInFlight.size() >= MAX_COMMITS_IN_FLIGHT
        || commitsInFlight.stream().mapToLong(BulkCommit::getByteCount).sum() >= MAX_BYTES_IN_FLIGHT
        || (!commitsInFlight.isEmpty() && commitsInFlight.getFirst().isDone())) {
      waitForOldestCommit();
    }
    // Rows of different keys depend on each other through the entries of a unique index.
    while (!commitsInFlight.isEmpty() && uniqueIndexes.mayCoverKeys(openCommit.listKeys())) {
      waitForOldestCommit();
    }
    openCommit.forEachKey(keysInFlight::add);
    commitsInFlight.add(openCommit);
    openCommit.start();
    openCommit = createCommit();
  }

  private void waitForOldestCommit() {
    BulkCommit commit = commitsInFlight.getFirst();
    Throwable commitFailure = commit.waitForFailure();
    savedCount = commit.getSavedRange().end();
    if (commitFailure != null) {
      throw Futures.rethrowFailure(commitFailure);
    }
    commitsInFlight.removeFirst();
    commit.forEachKey(keysInFlight::remove);
  }

  /**
   * Makes {@code cause} permanent. After an {@link Error} it neither allocates nor waits, because
   * the commits in flight may need memory that the caller frees only when the error reaches it.
   */
  private void failJob(Throwable cause) {
    failure = cause;
    try {
      if (cause instanceof RuntimeException) {
        waitForUnknownOutcomes().stream()
            .filter(unknown -> !unknown.equals(cause))
            .forEach(cause::addSuppressed);
      }
    } finally {
      // A commit left in flight would retry, and overwrite what the caller writes next.
      isAbandoned = true;
    }
  }

  private List<OutcomeUnknownException> waitForUnknownOutcomes() {
    return commitsInFlight.stream()
        .map(BulkCommit::waitForFailure)
        .filter(OutcomeUnknownException.class::isInstance)
        .map(OutcomeUnknownException.class::cast)
        .toList();
  }

  private void requireUsable() {
    TransactionScope.requireOutsideBody();
    if (failure != null) {
      throw Futures.rethrowFailure(failure);
    }
    if (isClosed) {
      throw new IllegalStateException("the bulk writer is closed");
    }
  }
}

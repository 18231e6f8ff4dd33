package io.revmirror.client;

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

/**
 * Writes a job of any size as a pipeline of commits. The job is not atomic, but the writes to each
 * key take effect in the order given. Calls block while the store applies backpressure. A writer is
 * used by one thread at a time.
 *
 * <p>A failure is thrown by a later call and by every call after it. Writes from {@link
 * #getSavedCount()} on may or may not have been saved; repeat them to resume the job. That is safe
 * at once, also after a crash: a commit that arrives late never overwrites a later change. It may
 * still write keys that nobody has changed since. To prevent that, {@linkplain Client#resolveCommit
 * resolve} each of {@link #getUnresolvedTransactionIds()}.
 */
public final class BulkWriter implements AutoCloseable {
  /** Small enough that a transaction queued behind one commit waits about a millisecond. */
  private static final int TARGET_COMMIT_BYTES = 64 << 10;

  /** Enough that the leader has commits to validate while its batches are replicated. */
  private static final int MAX_COMMITS_IN_FLIGHT = 24;

  private static final int MAX_BYTES_IN_FLIGHT = 6 << 20;

  private final Client client;
  private final OverloadBackoff backoff;
  private final TransactionOptions options;
  private final Deque<BulkCommit> commitsInFlight = new ArrayDeque<>();
  private final Set<ByteBuffer> keysInFlight = new HashSet<>();
  private final List<TransactionId> unresolvedIds = new ArrayList<>();
  private final AtomicLong revision = new AtomicLong();
  private BulkCommit openCommit;
  private long savedCount;
  private @Nullable RuntimeException failure;
  private boolean isClosed;

  BulkWriter(Client client, OverloadBackoff backoff, TransactionOptions options) {
    this.client = client;
    this.backoff = backoff;
    this.options = options;
    this.openCommit = new BulkCommit(client, backoff, options, revision);
  }

  /** Writes {@code value} at a raw key. */
  public void put(byte[] key, byte[] value) {
    addWrite(key.clone(), value.clone());
  }

  /** Writes {@code value} at {@code key}, replacing any existing value whole. */
  public <T> void put(Table<T> table, String key, T value) {
    byte[] rawKey = table.toRawKey(key);
    addWrite(rawKey, table.encodeValue(rawKey, null, value));
  }

  /** Deletes the row at a raw key, if there is one. */
  public void delete(byte[] key) {
    addWrite(key.clone(), null);
  }

  /** Deletes the row at {@code key}, if there is one. */
  public void delete(Table<?> table, String key) {
    addWrite(table.toRawKey(key), null);
  }

  /** Waits until every write so far is saved, and returns a revision that includes them all. */
  public long flush() {
    requireUsable();
    sendOpenCommit();
    while (!commitsInFlight.isEmpty()) {
      waitForOldestCommit();
    }
    return revision.get();
  }

  /**
   * Returns how many writes, counted from the first, are known to be saved. After the store has
   * rejected a write, this is its zero-based index.
   */
  public long getSavedCount() {
    return savedCount;
  }

  /** Returns the commits of a failed writer whose outcomes are unknown. All others are final. */
  public List<TransactionId> getUnresolvedTransactionIds() {
    return List.copyOf(unresolvedIds);
  }

  /** Flushes the writer, unless it has already reported a failure. */
  @Override
  public void close() {
    if (failure == null && !isClosed) {
      flush();
    }
    isClosed = true;
  }

  private void addWrite(byte[] key, byte @Nullable [] value) {
    requireUsable();
    // Creating and deleting a row in one commit is no change, so it would not fence an abandoned
    // put of an earlier run.
    if (value == null && openCommit.containsPut(key)) {
      sendOpenCommit();
    }
    // Pipelined commits can be reordered by a retry, so no two of them may share a key.
    while (keysInFlight.contains(ByteBuffer.wrap(key))) {
      waitForOldestCommit();
    }
    openCommit.addWrite(key, value);
    if (openCommit.getByteCount() >= TARGET_COMMIT_BYTES) {
      sendOpenCommit();
    }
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
    openCommit.start();
    openCommit.forEachKey(keysInFlight::add);
    commitsInFlight.add(openCommit);
    openCommit = new BulkCommit(client, backoff, options, revision);
  }

  private void waitForOldestCommit() {
    BulkCommit commit = commitsInFlight.remove();
    failure = commit.waitForFailure();
    commit.forEachKey(keysInFlight::remove);
    savedCount += commit.getSavedCount();
    if (failure != null) {
      if (failure instanceof OutcomeUnknownException unknown) {
        unresolvedIds.add(unknown.getTransactionId());
      }
      // A commit left in flight would retry, and overwrite what the caller writes next.
      for (BulkCommit laterCommit : commitsInFlight) {
        if (laterCommit.waitForFailure() instanceof OutcomeUnknownException unknown) {
          unresolvedIds.add(unknown.getTransactionId());
          failure.addSuppressed(unknown);
        }
      }
      throw failure;
    }
  }

  private void requireUsable() {
    TransactionScope.requireOutsideBody();
    if (failure != null) {
      throw failure;
    }
    if (isClosed) {
      throw new IllegalStateException("the bulk writer is closed");
    }
  }
}

package io.revmirror.client;

import io.revmirror.engine.model.TransactionId;
import java.util.List;

/**
 * Writes a job of any size as a pipeline of commits. The job is not atomic, but the writes to each
 * key take effect in the order given. Calls block while the store applies backpressure. A writer is
 * used by one thread at a time.
 *
 * <p>A failure is thrown by a later call and by every call after it. Some writes after {@link
 * #getSavedCount()} may have been saved too; repeat all from there on to resume the job. That is
 * safe at once, also after a crash: a commit that arrives late never overwrites a later change. It
 * may still write keys that nobody has changed since. To prevent that, {@linkplain
 * Client#resolveCommit resolve} each of {@link #getUnresolvedTransactionIds()}.
 */
public abstract class BulkWriter implements AutoCloseable {
  /** The writes with zero-based indexes from {@code start} up to, but excluding, {@code end}. */
  public record WriteRange(long start, long end) {}

  /** Only the library extends this class. */
  protected BulkWriter() {}

  /** Writes {@code value} at a raw key. */
  public abstract void put(byte[] key, byte[] value);

  /** Writes {@code value} at {@code key}, replacing any existing value whole. */
  public abstract <T> void put(Table<T> table, String key, T value);

  /** Deletes the row at a raw key, if there is one. */
  public abstract void delete(byte[] key);

  /** Deletes the row at {@code key}, if there is one. */
  public abstract void delete(Table<?> table, String key);

  /** Waits until every write so far is saved, and returns a revision that includes them all. */
  public abstract long flush();

  /**
   * Returns how many writes, counted from the first, are known to be saved. After the store has
   * rejected a write, this is its zero-based index.
   */
  public abstract long getSavedCount();

  /**
   * Returns all writes that are known to be saved, as ascending ranges with gaps between them. A
   * retry lets later commits overtake one, so a failed writer can have several. It has saved no
   * other write, unless it has {@linkplain #getUnresolvedTransactionIds() unresolved commits}.
   * After an {@link Error}, it first waits for the commits in flight.
   */
  public abstract List<WriteRange> getSavedRanges();

  /**
   * Returns the commits of a failed writer whose outcomes are unknown. All others are final. After
   * an {@link Error}, it first waits for the commits in flight.
   */
  public abstract List<TransactionId> getUnresolvedTransactionIds();

  /** Flushes the writer, unless it has already reported a failure. */
  @Override
  public abstract void close();
}

package io.revmirror.client;

import java.time.Duration;
import java.util.Optional;

/**
 * The commits that change the subscribed keys: each one whole, once and in revision order. See
 * {@link Client#subscribe}. One thread at a time polls it; the other methods are thread-safe.
 *
 * <p>It reads ahead by about 12 MiB, and then waits for the consumer.
 */
public interface ChangeFeed extends AutoCloseable {
  /**
   * Returns the next commit, or empty after {@code timeout}. Later reads of this process include
   * that commit. A failure skips nothing: the next call tries again from {@link #getPosition}.
   * Opening a backup can take longer than {@code timeout}.
   *
   * @throws UnavailableException if the store has been unavailable for 30 s
   * @throws RejectedException with {@code COMPACTED} if neither a reachable node nor the backup has
   *     the next commit, or its previous rows; with {@code HISTORY_MISMATCH} if the store has lost
   *     a commit that this process has seen; or with {@code CLOSED}
   */
  Optional<FeedCommit> pollCommit(Duration timeout) throws InterruptedException;

  /**
   * Returns the position after every commit that has been returned. It also advances with the
   * commits of other keys, so store it now and then while {@link #pollCommit} returns nothing.
   */
  FeedPosition getPosition();

  /** Returns the state and counters of this feed. */
  FeedStatistics getStatistics();

  /** Releases connections and threads. A waiting or later poll fails with {@code CLOSED}. */
  @Override
  void close();
}

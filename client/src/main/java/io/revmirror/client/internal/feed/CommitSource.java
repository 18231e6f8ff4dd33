package io.revmirror.client.internal.feed;

import io.revmirror.client.FeedPosition;
import org.jspecify.annotations.Nullable;

/** Yields the commits of a feed after some position, without a gap. For one thread at a time. */
public interface CommitSource extends AutoCloseable {
  /** Returns null if none is available by {@code deadlineNanos}, or if this source has ended. */
  @Nullable RawCommit pollCommit(long deadlineNanos) throws InterruptedException;

  /** Returns a position up to which every commit has been returned. */
  FeedPosition getPosition();

  /** Returns whether another source has to continue. */
  boolean hasEnded();

  @Override
  void close();
}

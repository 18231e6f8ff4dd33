package io.revmirror.client;

import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The settings of one transaction. Immutable: each {@code with} method returns a copy. */
public final class TransactionOptions {
  /** The client's commit timeout, and no minimum revision. */
  public static final TransactionOptions DEFAULT = new TransactionOptions(null, 0);

  private final @Nullable Duration timeout;
  private final long minRevision;

  private TransactionOptions(@Nullable Duration timeout, long minRevision) {
    this.timeout = timeout;
    this.minRevision = minRevision;
  }

  /** Replaces the {@linkplain ClientBuilder#commitTimeout commit timeout} of the client. */
  public TransactionOptions withTimeout(Duration timeout) {
    return new TransactionOptions(
        Duration.ofNanos(ClientBuilder.toTimeoutNanos("timeout", timeout)), minRevision);
  }

  /** Makes the body read at {@code minRevision} or later, like {@link Client#readAtLeast}. */
  public TransactionOptions withMinRevision(long minRevision) {
    if (minRevision < 0) {
      throw new IllegalArgumentException("minRevision must not be negative: " + minRevision);
    }
    return new TransactionOptions(timeout, minRevision);
  }

  /** Returns the timeout, or empty if that of the client applies. */
  public Optional<Duration> getTimeout() {
    return Optional.ofNullable(timeout);
  }

  /** Returns the lowest revision at which the body may read. */
  public long getMinRevision() {
    return minRevision;
  }
}

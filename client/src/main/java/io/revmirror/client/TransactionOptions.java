package io.revmirror.client;

import io.revmirror.client.internal.support.Timeouts;
import io.revmirror.engine.model.CommitOrigin;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The settings of one transaction. Immutable: each {@code with} method returns a copy. */
public final class TransactionOptions {
  /** The client's commit timeout, no minimum revision and no reason. */
  public static final TransactionOptions DEFAULT = new TransactionOptions(null, 0, "");

  private final @Nullable Duration timeout;
  private final long minRevision;
  private final String reason;

  private TransactionOptions(@Nullable Duration timeout, long minRevision, String reason) {
    this.timeout = timeout;
    this.minRevision = minRevision;
    this.reason = reason;
  }

  /** Replaces the {@linkplain ClientBuilder#commitTimeout commit timeout} of the client. */
  public TransactionOptions withTimeout(Duration timeout) {
    return new TransactionOptions(
        Duration.ofNanos(Timeouts.toTimeoutNanos("timeout", timeout)), minRevision, reason);
  }

  /** Makes the body read at {@code minRevision} or later, like {@link Client#readAtLeast}. */
  public TransactionOptions withMinRevision(long minRevision) {
    if (minRevision < 0) {
      throw new IllegalArgumentException("minRevision must not be negative: " + minRevision);
    }
    return new TransactionOptions(timeout, minRevision, reason);
  }

  /**
   * Records an actor or a reason with the commit, such as a user name or a ticket. Everyone who may
   * read all keys can see it.
   *
   * @throws IllegalArgumentException if it exceeds {@link CommitOrigin#MAX_REASON_BYTES}
   */
  public TransactionOptions withReason(String reason) {
    if (!CommitOrigin.isValidReason(reason)) {
      throw new IllegalArgumentException(
          "reason must not exceed " + CommitOrigin.MAX_REASON_BYTES + " bytes of UTF-8");
    }
    return new TransactionOptions(timeout, minRevision, reason);
  }

  /** Returns the actor or reason, which is empty by default. */
  public String getReason() {
    return reason;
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

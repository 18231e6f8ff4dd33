package io.revmirror.client.internal.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.Failures;
import io.revmirror.protocol.ErrorCode;
import java.math.BigDecimal;

/** The bound of P8, which holds on every client and however a callback ends. */
public final class StalenessBound {
  public static final long MAX_STALENESS_NANOS = SECONDS.toNanos(2);

  private StalenessBound() {}

  public static RevmirrorException createStaleFailure(long viewRevision) {
    return createStaleFailure(viewRevision, MAX_STALENESS_NANOS);
  }

  public static RevmirrorException createStaleFailure(long viewRevision, long maxAgeNanos) {
    return Failures.fromCode(
        ErrorCode.STALE,
        "revision %d could be more than %s s stale at the end of the read; use pinSnapshot for long reads"
            .formatted(
                viewRevision,
                BigDecimal.valueOf(maxAgeNanos, 9).stripTrailingZeros().toPlainString()));
  }

  /**
   * Throws if the callback that threw {@code failure} has read from a stale view. An exception such
   * as "no such device" is an answer too; only a refusal by the store is not.
   */
  public static void checkFailedCallback(SourceView view, Throwable failure) {
    try {
      if (!(failure instanceof UnavailableException)) {
        view.checkStaleness();
      }
    } catch (RevmirrorException refusal) {
      refusal.addSuppressed(failure);
      throw refusal;
    }
  }
}

package io.revmirror.server.service;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.validation.CommitException;

/** The deadline of a forwarded request, on the leader's clock. Thread-safe. */
@FunctionalInterface
public interface ForwardedDeadline {
  /** Returns {@link Long#MAX_VALUE} if the request has no deadline. */
  long getRemainingNanos();

  /** Throws {@code TIMEOUT} from the deadline on. */
  default void requireNotPassed() {
    if (getRemainingNanos() <= 0) {
      throw new CommitException(ErrorCode.TIMEOUT, "the deadline of the request has passed");
    }
  }
}

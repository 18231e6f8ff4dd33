package io.revmirror.client;

import io.revmirror.protocol.ErrorCode;

/**
 * The operation was refused for a temporary cause, such as {@code STALE}, {@code NOT_READY}, {@code
 * NO_QUORUM} or {@code OVERLOADED}. It had no effect; retry after a delay.
 */
public final class UnavailableException extends RevmirrorException {
  private static final long serialVersionUID = 1;

  public UnavailableException(ErrorCode code, String message) {
    super(code, message);
  }
}

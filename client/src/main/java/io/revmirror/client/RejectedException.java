package io.revmirror.client;

import io.revmirror.protocol.ErrorCode;

/**
 * The operation is invalid, not permitted, or was rejected by a guard or a unique index. It had no
 * effect, and fails again unless it or the data changes.
 */
public final class RejectedException extends RevmirrorException {
  private static final long serialVersionUID = 1;

  public RejectedException(ErrorCode code, String message) {
    super(code, message);
  }
}

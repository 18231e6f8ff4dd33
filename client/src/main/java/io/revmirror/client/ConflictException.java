package io.revmirror.client;

import io.revmirror.protocol.ErrorCode;

/** Every attempt of a transaction conflicted until its timeout. It had no effect; retry it. */
public final class ConflictException extends RevmirrorException {
  private static final long serialVersionUID = 1;

  public ConflictException(String message) {
    super(ErrorCode.CONFLICT, message);
  }
}

package io.revmirror.client;

import io.revmirror.protocol.ErrorCode;

/**
 * The failure of an operation. The subclass says what to do next, and {@link #getCode()} names the
 * cause. Except after an {@link OutcomeUnknownException}, the operation had no effect.
 */
public abstract sealed class RevmirrorException extends RuntimeException
    permits ConflictException, OutcomeUnknownException, RejectedException, UnavailableException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  RevmirrorException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns the cause, under the name that the command line also prints. */
  public final ErrorCode getCode() {
    return code;
  }

  /** Returns whether repeating the same operation is safe and may succeed. */
  public final boolean isRetryable() {
    return this instanceof UnavailableException || this instanceof ConflictException;
  }

  @Override
  public final String getLocalizedMessage() {
    return code + ": " + getMessage();
  }
}

package io.revmirror.server.validation;

import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;

/** A commit or procedure that did not succeed. The code says whether it may have been applied. */
public final class CommitException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public CommitException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public CommitException(Failure failure) {
    this(failure.code(), failure.message());
  }

  CommitException(InvalidValueException cause) {
    super(cause.getMessage(), cause, false, false);
    this.code = ErrorCode.INVALID_VALUE;
  }

  public ErrorCode getCode() {
    return code;
  }

  public Failure toFailure() {
    return new Failure(code, String.valueOf(getMessage()));
  }
}

package io.revmirror.server.validation;

import io.revmirror.engine.extract.InvalidValueException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A commit or procedure that did not succeed. The code says whether it may have been applied. */
public final class CommitException extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitException.class);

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

  /**
   * Returns the rejection of an operation whose evaluation has thrown {@code cause}. Any other
   * exception than this class is a defect, which it logs. Its message may quote a row.
   */
  public static CommitException fromEvaluation(RuntimeException cause) {
    if (cause instanceof CommitException rejection) {
      return rejection;
    }
    LOGGER.error("The evaluation of a commit failed", cause);
    return new CommitException(
        ErrorCode.INTERNAL,
        "the leader rejected the commit after a %s; its output has the cause"
            .formatted(cause.getClass().getSimpleName()));
  }

  public ErrorCode getCode() {
    return code;
  }

  public Failure toFailure() {
    return new Failure(code, String.valueOf(getMessage()));
  }
}

package io.revmirror.cli.command;

import io.revmirror.protocol.ErrorCode;

/** A failure that a command detects itself. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public CommandException(ErrorCode code, String message) {
    super(message);
    this.code = code;
  }

  /** Returns a failure with the code of {@code cause}, and {@code detail} after its message. */
  public static CommandException wrapWithDetail(Exception cause, String detail) {
    CommandError error = CommandError.fromException(cause);
    CommandException exception =
        new CommandException(error.error(), "%s (%s)".formatted(error.message(), detail));
    exception.initCause(cause);
    return exception;
  }

  public ErrorCode getCode() {
    return code;
  }
}

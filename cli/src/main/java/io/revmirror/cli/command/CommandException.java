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

  public ErrorCode getCode() {
    return code;
  }
}

package io.revmirror.cli.command;

/**
 * A failure after some members of a JSON result were printed. {@link CommandRunner} completes the
 * open object with the members of the error, so that the command still prints exactly one object.
 */
public final class PartialResultException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public PartialResultException(RuntimeException cause) {
    super(cause);
  }
}

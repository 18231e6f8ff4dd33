package io.revmirror.server.consensus;

/** Stops a node whose data or history differs from its cluster's. */
public final class DigestMismatchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DigestMismatchException(String message) {
    super(message);
  }
}

package io.revmirror.engine;

/** Thrown when a view's memory was reclaimed: it retained too much, or its engine was closed. */
public final class ViewExpiredException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ViewExpiredException(String message) {
    super(message);
  }
}

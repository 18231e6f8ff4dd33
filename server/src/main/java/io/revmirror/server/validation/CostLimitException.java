package io.revmirror.server.validation;

/** Abandons an operation that has exceeded its {@link CostMeter}. It runs again on a worker. */
public final class CostLimitException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  CostLimitException() {
    super("the operation is too expensive for an event loop", null, false, false);
  }
}

package io.revmirror.server.validation;

/**
 * Unwinds a computation that has exceeded its {@link CostMeter}, from within any scan or parser.
 * Whoever started the computation catches it, and returns a result that asks for a worker.
 */
public final class CostLimitException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  CostLimitException() {
    super("the operation is too expensive for an event loop", null, false, false);
  }
}

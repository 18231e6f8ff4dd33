package io.revmirror.client;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;

/**
 * A commit may or may not have taken effect. Do not repeat it: pass {@link #getTransactionId()} to
 * {@link Client#resolveCommit}, in any process, within 24 hours.
 */
public final class OutcomeUnknownException extends RevmirrorException {
  private static final long serialVersionUID = 1;

  private final long sessionId;
  private final long sequence;

  public OutcomeUnknownException(ErrorCode code, TransactionId transactionId, String cause) {
    super(code, "the outcome of transaction " + transactionId + " is unknown: " + cause);
    this.sessionId = transactionId.sessionId();
    this.sequence = transactionId.sequence();
  }

  /** Returns the id of the attempt whose outcome is unknown. */
  public TransactionId getTransactionId() {
    return new TransactionId(sessionId, sequence);
  }
}

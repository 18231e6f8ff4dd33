package io.revmirror.client.internal.trace;

import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.trace.TraceStage;

/** Receives the steps of one transaction, in order. */
public interface TraceRecorder {
  /** The recorder of a transaction that is not sampled. */
  TraceRecorder NONE = new TraceRecorder() {};

  /** Adds the time since the previous step to {@code stage}. */
  default void endStage(TraceStage stage) {}

  /** Ends the body, just before its attempt is handed to the event loop. */
  default void endBody() {}

  /** Ends the wait for the store. */
  default void endAttempt(TransactionId transactionId) {}

  default void endTransaction(long revision) {}
}

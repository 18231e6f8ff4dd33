package io.revmirror.client.internal.trace;

import io.revmirror.client.RevmirrorException;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.trace.TraceStage;
import org.jspecify.annotations.Nullable;

/** Receives the steps of one transaction, in order. Only a failure may overlap another step. */
public interface TraceRecorder {
  /** The recorder of a transaction that no listener can get. */
  TraceRecorder NONE = new TraceRecorder() {};

  /** Ends the stage that is in progress. */
  default void beginStage(TraceStage stage) {}

  default void beginBody() {}

  /** Called just before an attempt is handed to the event loop. */
  default void beginAttempt() {}

  /** Ends the wait for the store. */
  default void endAttempt(TransactionId transactionId, @Nullable Conflict conflict) {}

  /** {@code revision} is that of the commit, or 0 if the transaction wrote nothing. */
  default void endTransaction(long revision) {}

  default void failTransaction(RevmirrorException failure) {}
}

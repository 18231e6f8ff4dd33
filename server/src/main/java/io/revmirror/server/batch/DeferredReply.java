package io.revmirror.server.batch;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import java.util.function.Consumer;

/**
 * A reply that is already decided, and true once its batch has committed.
 *
 * @param decidesOutcome whether the batch holds the outcome of the caller's transaction id, so that
 *     the request cannot be reported as refused once the batch is proposed
 */
public record DeferredReply(Consumer<Message> receiver, Message reply, boolean decidesOutcome)
    implements BatchWaiter {
  public static final Failure OUTCOME_UNKNOWN =
      new Failure(ErrorCode.OUTCOME_UNKNOWN, "leadership ended while the commit was replicating");

  @Override
  public void onApplied() {
    receiver.accept(reply);
  }

  @Override
  public void onAbandoned(boolean wasProposed, Failure refusal) {
    receiver.accept(wasProposed && decidesOutcome ? OUTCOME_UNKNOWN : refusal);
  }
}

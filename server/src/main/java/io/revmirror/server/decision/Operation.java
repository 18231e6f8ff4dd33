package io.revmirror.server.decision;

import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import java.util.function.Consumer;

/** A unit of work that waits in the scheduler. It is either executed or refused. */
public sealed interface Operation permits Operation.Task, WriteOperation {

  /** Reports that the operation had no effect and never will. */
  void refuse(Failure refusal);

  /** Returns an operation that runs {@code action}, or passes its refusal to {@code receiver}. */
  static Operation of(Runnable action, Consumer<Message> receiver) {
    return new Task(action, receiver);
  }

  /** An operation that commits no changes, and so needs no decision. */
  record Task(Runnable action, Consumer<Message> receiver) implements Operation {
    @Override
    public void refuse(Failure refusal) {
      receiver.accept(refusal);
    }
  }
}

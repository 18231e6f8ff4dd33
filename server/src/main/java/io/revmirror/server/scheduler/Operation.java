package io.revmirror.server.scheduler;

import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import java.util.function.Consumer;

/** A unit of work that waits in the scheduler. It is either executed or refused. */
public interface Operation {
  void execute();

  /** Reports that the operation had no effect and never will. */
  void refuse(Failure refusal);

  /** Returns an operation that runs {@code action}, or passes its refusal to {@code receiver}. */
  static Operation of(Runnable action, Consumer<Message> receiver) {
    return new Operation() {
      @Override
      public void execute() {
        action.run();
      }

      @Override
      public void refuse(Failure refusal) {
        receiver.accept(refusal);
      }
    };
  }
}

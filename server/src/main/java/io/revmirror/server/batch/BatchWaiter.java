package io.revmirror.server.batch;

import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import java.util.function.Consumer;

/** A reply that waits for a batch. Exactly one of its methods is called, once. */
public interface BatchWaiter {
  void onApplied();

  /**
   * Called if leadership ends first.
   *
   * @param wasProposed whether the batch may be in a log, where another leader can commit it
   */
  void onAbandoned(boolean wasProposed, Failure refusal);

  /** Returns a waiter for a request that has put nothing into the batch, and so can be refused. */
  static BatchWaiter of(Runnable action, Consumer<Message> receiver) {
    return new BatchWaiter() {
      @Override
      public void onApplied() {
        action.run();
      }

      @Override
      public void onAbandoned(boolean wasProposed, Failure refusal) {
        receiver.accept(refusal);
      }
    };
  }
}

package io.revmirror.server.commit;

import io.revmirror.protocol.Failure;

/** A reply that waits for a batch. Exactly one of its methods is called, once. */
interface BatchWaiter {
  void onApplied();

  /**
   * Called if leadership ends first.
   *
   * @param wasProposed whether the batch may be in a log, where another leader can commit it
   */
  void onAbandoned(boolean wasProposed, Failure refusal);
}

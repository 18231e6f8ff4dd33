package io.revmirror.server.commit;

import io.revmirror.protocol.Failure;

/** A unit of work that waits in the admission queue. Exactly one of its methods is called, once. */
interface Operation {
  void execute();

  /** Reports that the operation had no effect and never will. */
  void refuse(Failure refusal);
}

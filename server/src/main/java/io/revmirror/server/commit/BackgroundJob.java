package io.revmirror.server.commit;

import java.util.Optional;

/** Work that the leader starts by itself, so that no caller learns of its failures. */
interface BackgroundJob {
  /** Returns why the job cannot proceed, for the node's status. It names no row and no index. */
  Optional<String> describeStall();
}

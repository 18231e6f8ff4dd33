package io.revmirror.raft;

import io.revmirror.raft.message.OutboundMessage;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogRead;
import io.revmirror.raft.model.LogWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The work that the core hands to its driver.
 *
 * @param messages to send at once; the core has already held back those that depend on a write. The
 *     driver may drop any, and should when the connection is down.
 * @param write to execute asynchronously, after all earlier writes
 * @param committedEntries to apply in order before the next call to the core. They are durable on a
 *     majority, but not necessarily on this node yet. After a start they begin at the checkpoint.
 * @param logReads to execute asynchronously
 * @param readIndex the newest confirmed read, if one was confirmed
 * @param requiredSnapshotIndex if positive, the leader has compacted entries that this node lacks.
 *     The driver downloads a checkpoint with at least this index from any node and calls {@link
 *     RaftNode#installSnapshot}. It is repeated at each heartbeat until then.
 */
public record RaftOutput(
    List<OutboundMessage> messages,
    @Nullable LogWrite write,
    List<LogEntry> committedEntries,
    List<LogRead> logReads,
    @Nullable ReadIndex readIndex,
    long requiredSnapshotIndex) {

  /**
   * Confirms every read whose id is at most {@code readId}. Such a read is linearizable once the
   * state machine has applied {@code index}.
   */
  public record ReadIndex(long readId, long index) {}
}

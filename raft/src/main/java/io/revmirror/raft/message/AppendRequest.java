package io.revmirror.raft.message;

import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replicates entries. Without entries it is a heartbeat, a probe or a commit notification.
 *
 * @param previous the position before {@code entries}
 * @param baseIndex the leader's last compacted index. A follower that cannot match a {@code
 *     previous} at this index needs a snapshot.
 * @param round the leader's heartbeat counter, which the follower echoes to confirm reads
 * @param admission present if the recipient is recovering and may become verified
 */
public record AppendRequest(
    long term,
    LogPosition previous,
    List<LogEntry> entries,
    long commitIndex,
    long baseIndex,
    long round,
    @Nullable Admission admission)
    implements RaftMessage {

  /** Makes {@code incarnation} verified once it has synced the leader's log up to {@code index}. */
  public record Admission(long incarnation, long index) {}
}

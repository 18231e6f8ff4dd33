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
 * @param fingerprint absent from or to a node of 0.5.0
 */
public record AppendRequest(
    long term,
    LogPosition previous,
    List<LogEntry> entries,
    long commitIndex,
    long baseIndex,
    long round,
    @Nullable Admission admission,
    @Nullable Fingerprint fingerprint)
    implements RaftMessage {

  /** Makes {@code incarnation} verified once it has synced the leader's log up to {@code index}. */
  public record Admission(long incarnation, long index) {}

  /**
   * Tells the sender's history from that of a copy of the cluster, whose positions may be equal.
   *
   * @param incarnationSum the sum of the incarnations that the sender's log names at {@code
   *     previous}, or 0 if that is unknown
   */
  public record Fingerprint(long leaderIncarnation, long incarnationSum) {}
}

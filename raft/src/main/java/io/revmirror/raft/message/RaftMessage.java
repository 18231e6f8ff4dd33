package io.revmirror.raft.message;

/** A message between consensus cores. The transport supplies the sender and the recipient. */
public sealed interface RaftMessage
    permits AppendRequest,
        AppendResponse,
        VoteRequest,
        VoteResponse,
        ReadIndexRequest,
        ReadIndexResponse,
        SyncNotice,
        TimeoutNow,
        Resignation {
  /** Returns the sender's current term. */
  long term();
}

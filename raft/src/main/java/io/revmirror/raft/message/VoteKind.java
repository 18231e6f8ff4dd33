package io.revmirror.raft.message;

/** The kinds of voting rounds. */
public enum VoteKind {
  /** Asks whether the recipient would vote in the next term. It records no vote. */
  PRE_VOTE,
  /** An election that a majority of verified voters decides. */
  MAJORITY,
  /** An election that needs every member's vote, and in which recovering nodes take part. */
  COLD_START
}

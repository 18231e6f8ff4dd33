package io.revmirror.raft.message;

import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Membership;

/**
 * Asks for a vote.
 *
 * @param term the sender's current term; a pre-vote concerns the term after it
 * @param nonce a random identifier of this voting round
 * @param recipientIncarnation the recipient's incarnation in the sender's log, or {@link
 *     Membership#NO_INCARNATION}
 */
public record VoteRequest(
    long term, VoteKind kind, long nonce, LogPosition lastPosition, long recipientIncarnation)
    implements RaftMessage {
  public VoteRequest(long term, VoteKind kind, long nonce, LogPosition lastPosition) {
    this(term, kind, nonce, lastPosition, Membership.NO_INCARNATION);
  }

  public VoteRequest withRecipientIncarnation(long incarnation) {
    return new VoteRequest(term, kind, nonce, lastPosition, incarnation);
  }
}

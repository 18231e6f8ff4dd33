package io.revmirror.raft;

import io.revmirror.raft.message.AppendRequest;
import io.revmirror.raft.message.RaftMessage;
import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A node that runs one voting round. It asks for votes while its own is being synced, and counts
 * none until that is done. A nonce keeps out responses to a round that it has forgotten.
 *
 * <p>A cold start counts a vote only from the incarnation that granted the pre-vote. All voters
 * were then running at one instant before the first vote, so nothing can be committed and forgotten
 * between one node's vote and another's.
 */
final class Candidate implements Role {
  private final RaftContext context;
  private final VoteRequest request;
  private final Ballot previousBallot;
  private final Ballot ballot = new Ballot();
  private final long deadlineNanos;
  private long sentNanos;

  /** Starts a round of {@code kind}; {@code previousBallot} is that of the preceding round. */
  Candidate(RaftContext context, VoteKind kind, Ballot previousBallot) {
    this.context = context;
    this.previousBallot = previousBallot;
    if (kind != VoteKind.PRE_VOTE) {
      context.advanceTerm(context.getTerm() + 1);
      if (kind == VoteKind.COLD_START) {
        context.state().tryColdStartVote(context.getNodeId());
      } else {
        context.state().tryVote(context.getNodeId());
      }
    }
    long nonce = context.random().nextLong();
    request = new VoteRequest(context.getTerm(), kind, nonce, context.log().getLastPosition());
    deadlineNanos = context.timeouts().drawVoteDeadline(kind);
    ballot.addResponse(
        context.getNodeId(), VoteRequestHandler.createResponse(context, nonce, true));
    sendRequests();
  }

  private void sendRequests() {
    sentNanos = context.getNowNanos();
    for (int id : getElectorateIds()) {
      if (!ballot.hasGrant(id)) {
        long incarnation = context.getMembership().getIncarnation(id);
        context.outbox().send(id, request.withRecipientIncarnation(incarnation));
      }
    }
  }

  private Set<Integer> getElectorateIds() {
    return context.coldStart().getRequiredIds(ballot, context.getMembership());
  }

  /** A pending replica whose entry is committed can never have become a voter. */
  private Set<Integer> getPossibleVoterIds() {
    Set<Integer> ids = getElectorateIds();
    ids.removeIf(context.log().getCommittedMembership()::isReplica);
    return ids;
  }

  @Override
  public int getLeaderId() {
    return Member.NONE;
  }

  @Override
  public boolean hasActiveLeader() {
    return false;
  }

  @Override
  public Role onMessage(int senderId, RaftMessage message) {
    if (message instanceof AppendRequest) {
      return new Follower(context).onMessage(senderId, message);
    }
    if (message instanceof VoteResponse response && isValid(senderId, response)) {
      ballot.addResponse(senderId, response);
    }
    return this;
  }

  private boolean isValid(int senderId, VoteResponse response) {
    return response.nonce() == request.nonce()
        && (request.kind() != VoteKind.COLD_START
            || previousBallot.hasGrantFromIncarnation(senderId, response.incarnation()));
  }

  @Override
  public Role flush() {
    if (!context.state().isFullyPersisted()) {
      return this;
    }
    Role next = countVotes();
    if (next != null) {
      return next.flush();
    }
    if (context.getNowNanos() >= deadlineNanos) {
      if (request.kind() == VoteKind.PRE_VOTE) {
        context.coldStart().recordFailedPreVote(ballot, context.getMembership());
      }
      return new Candidate(context, VoteKind.PRE_VOTE, ballot);
    }
    if (context.timeouts().hasHeartbeatIntervalElapsed(sentNanos)) {
      sendRequests();
    }
    return this;
  }

  /** Returns the next role if this round is won. */
  private @Nullable Role countVotes() {
    return switch (request.kind()) {
      case PRE_VOTE -> {
        if (hasVerifiedMajority()
            && context
                .possibleVoters()
                .isSatisfiedBy(ballot, context.getMembership(), getPossibleVoterIds())) {
          yield new Candidate(context, VoteKind.MAJORITY, ballot);
        }
        yield isColdStartDue() ? new Candidate(context, VoteKind.COLD_START, ballot) : null;
      }
      case MAJORITY -> hasVerifiedMajority() ? new Leader(context, new Ballot()) : null;
      case COLD_START -> isUnanimous(ballot) ? new Leader(context, ballot) : null;
    };
  }

  /** A node whose removal is uncommitted may win, because it may have the only current log. */
  private boolean hasVerifiedMajority() {
    Membership membership = context.getMembership();
    return context.state().isVerified()
        && (membership.isVoter(context.getNodeId())
            || membership.leavingId() == context.getNodeId())
        && ballot.hasVerifiedMajority(membership);
  }

  /**
   * A cold start makes every voter recovering, so a verified majority gets one whole round to elect
   * a leader by itself. It may be unable to, if its membership differs from this node's.
   */
  private boolean isColdStartDue() {
    return isUnanimous(ballot)
        && (!ballot.hasVerifiedMajority(context.getMembership())
            || (isUnanimous(previousBallot) && context.getNowNanos() >= deadlineNanos));
  }

  private boolean isUnanimous(Ballot votes) {
    return context.coldStart().isSatisfiedBy(votes, context.getMembership());
  }
}

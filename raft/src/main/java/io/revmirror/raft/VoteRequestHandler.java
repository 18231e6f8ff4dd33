package io.revmirror.raft;

import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.List;

/** Decides on vote requests, in every role. */
final class VoteRequestHandler {
  private VoteRequestHandler() {}

  /** Answers {@code request}, whose term is not later than this node's. */
  static void handleRequest(RaftContext context, Role role, int candidateId, VoteRequest request) {
    PersistentState state = context.state();
    boolean isTermCurrent = request.term() == state.getTerm();
    boolean isLogCurrent =
        request.lastPosition().compareTo(context.log().getLastPosition()) >= 0
            && !context.isAbandonedLog(
                candidateId, request.lastPosition(), request.recipientIncarnation());
    if (isTermCurrent
        && !isLogCurrent
        && request.kind() == VoteKind.MAJORITY
        && role instanceof Follower follower) {
      follower.onOutdatedCandidate(candidateId);
    }
    if (isTermCurrent && !isLogCurrent && request.kind() == VoteKind.COLD_START) {
      context.coldStart().clearUnreachableIds(); // They have answered the candidate.
    }
    boolean granted =
        isTermCurrent
            && context.isEligible(request.lastPosition())
            && (isLogCurrent || mayDisregardLaterEntries(context, request))
            && switch (request.kind()) {
              case PRE_VOTE -> !role.hasActiveLeader();
              case MAJORITY -> state.isVerified() && state.tryVote(candidateId);
              case COLD_START -> state.tryColdStartVote(candidateId);
            };
    VoteResponse response = createResponse(context, request.nonce(), granted);
    if (granted && request.kind() != VoteKind.PRE_VOTE) {
      context.outbox().sendAfterWrite(state.getCoveringSequence(), candidateId, response);
      if (role instanceof Follower follower) {
        follower.restartTimeout();
      }
    } else {
      context.outbox().send(candidateId, response);
    }
  }

  /**
   * A learner's pre-vote tells the {@link PossibleVoterRule} that the candidate has missed no move
   * or promotion, so other entries do not matter. They do for a cold start, which this node could
   * win if it reached every member.
   */
  private static boolean mayDisregardLaterEntries(RaftContext context, VoteRequest request) {
    Member member = context.getMembership().findMember(context.getNodeId());
    return request.kind() == VoteKind.PRE_VOTE
        && member != null
        && member.isLearner()
        && context.coldStart().isBlockedByUnreachableNode()
        && context.log().hasSameMembershipSince(request.lastPosition());
  }

  /**
   * A candidate asks a replica only if its own log lacks the addition, and must then presume a
   * voter. The grant ends that presumption and counts toward no majority, so it is unconditional,
   * changes no state and names no incarnation.
   */
  static VoteResponse createReplicaResponse(RaftContext context, VoteRequest request) {
    return new VoteResponse(
        request.term(),
        request.nonce(),
        true,
        Membership.NO_INCARNATION,
        context.state().getDiskState(),
        List.of());
  }

  static VoteResponse createResponse(RaftContext context, long nonce, boolean granted) {
    PersistentState state = context.state();
    return new VoteResponse(
        state.getTerm(),
        nonce,
        granted,
        state.getIncarnation(),
        state.getDiskState(),
        context.config().configuredIds());
  }
}

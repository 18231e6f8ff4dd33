package io.revmirror.raft;

import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.message.VoteResponse;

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
    boolean granted =
        isTermCurrent
            && isLogCurrent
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

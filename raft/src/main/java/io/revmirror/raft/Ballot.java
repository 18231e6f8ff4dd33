package io.revmirror.raft;

import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The latest response of each node in one voting round, the candidate's own included. */
final class Ballot {
  private final Map<Integer, VoteResponse> responsesById = new HashMap<>();

  void addResponse(int id, VoteResponse response) {
    responsesById.put(id, response);
  }

  List<Integer> getConfiguredIds() {
    return responsesById.values().stream()
        .flatMap(response -> response.configuredIds().stream())
        .toList();
  }

  Map<Integer, Long> getIncarnationsById() {
    Map<Integer, Long> incarnationsById = new HashMap<>();
    responsesById.forEach((id, response) -> incarnationsById.put(id, response.incarnation()));
    return incarnationsById;
  }

  boolean hasResponse(int id) {
    return responsesById.containsKey(id);
  }

  boolean hasGrant(int id) {
    return hasMatchingGrant(id, response -> true);
  }

  private boolean hasGrantWithDisk(int id, DiskState diskState) {
    return hasMatchingGrant(id, response -> response.diskState() == diskState);
  }

  boolean hasGrantFromIncarnation(int id, long incarnation) {
    return hasMatchingGrant(id, response -> response.incarnation() == incarnation);
  }

  /** Returns whether a majority of verified voters granted, none of them superseded. */
  boolean hasVerifiedMajority(Membership membership) {
    return membership.hasMajority(id -> hasVerifiedGrant(id, membership));
  }

  /** Returns whether {@code id} granted with a damaged disk, or as a superseded incarnation. */
  boolean hasGrantWithLostData(int id, Membership membership) {
    return hasGrantWithDisk(id, DiskState.DAMAGED)
        || (hasGrantWithDisk(id, DiskState.VERIFIED) && !hasVerifiedGrant(id, membership));
  }

  boolean hasVerifiedGrant(int id, Membership membership) {
    return hasGrantWithDisk(id, DiskState.VERIFIED)
        && hasMatchingGrant(id, response -> membership.hasIncarnation(id, response.incarnation()));
  }

  private boolean hasMatchingGrant(int id, Predicate<VoteResponse> predicate) {
    VoteResponse response = responsesById.get(id);
    return response != null && response.granted() && predicate.test(response);
  }
}

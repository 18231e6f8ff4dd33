package io.revmirror.raft;

import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.Set;

/** The order in which members should succeed a leader: by id, with the slow ones last. */
final class CampaignOrder {
  private Set<Integer> slowIds = Set.of();

  void setSlowIds(Set<Integer> slowIds) {
    this.slowIds = slowIds;
  }

  boolean isSlow(int id) {
    return slowIds.contains(id);
  }

  /** Counts the members before {@code nodeId}, other than replicas and {@code excludedId}. */
  int getRank(Membership membership, int nodeId, int excludedId) {
    int rank = 0;
    for (Member member : membership.members()) {
      int id = member.id();
      boolean isEarlier = isSlow(id) == isSlow(nodeId) ? id < nodeId : isSlow(nodeId);
      if (isEarlier && id != excludedId && !member.isReplica()) {
        rank++;
      }
    }
    return rank;
  }
}

package io.revmirror.server.admin;

import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.server.consensus.RaftDriver;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a cluster may grow so that it tolerates one more failure.
 *
 * <p>Nodes that are rolled back to before the growth know only the members in their configuration,
 * and could elect a leader among those. So each voter's configuration must list more nodes that
 * have synced the addition than may lose their disks: one of them then still refuses that election.
 * A replica would not, so it does not count.
 */
final class GrowthRule {
  private GrowthRule() {}

  /** Returns why the leader must not promote a learner now, or null if it may. */
  static @Nullable Failure findObjection(RaftDriver driver) {
    Topology topology = driver.getHandle().getTopology();
    List<Member> voters = topology.members().stream().filter(Member::voter).toList();
    if (voters.size() % 2 == 1) {
      return null;
    }
    int toleratedFailureCount = voters.size() / 2;
    List<Integer> syncedIds = getSyncedIds(driver);
    for (Member voter : voters) {
      List<Integer> configuredIds = driver.findConfiguredIds(voter.id());
      if (configuredIds == null) {
        return new Failure(
            ErrorCode.NOT_READY,
            "the configuration of the unreachable node "
                + voter.id()
                + " is unknown; start or remove that node first");
      }
      configuredIds = configuredIds.stream().filter(id -> !topology.isReplica(id)).toList();
      if (configuredIds.stream().filter(syncedIds::contains).count() <= toleratedFailureCount) {
        boolean listsEnoughMembers =
            configuredIds.stream().filter(id -> topology.findMember(id) != null).count()
                > toleratedFailureCount;
        return new Failure(
            listsEnoughMembers ? ErrorCode.NOT_READY : ErrorCode.PRECONDITION_FAILED,
            "with %d voters, `members` of each must list at least %d current nodes, but node %d started with %s; update it and restart that node"
                .formatted(
                    voters.size() + 1, toleratedFailureCount + 1, voter.id(), configuredIds));
      }
    }
    return null;
  }

  private static List<Integer> getSyncedIds(RaftDriver driver) {
    long membershipIndex = driver.getReplica().getMembershipIndex();
    List<Integer> syncedIds = new ArrayList<>();
    if (driver.getRaft().getDurableIndex() >= membershipIndex) {
      syncedIds.add(driver.getContext().getNodeId());
    }
    driver.getRaft().getStatus().followers().stream()
        .filter(follower -> follower.verified() && follower.matchIndex() >= membershipIndex)
        .forEach(follower -> syncedIds.add(follower.id()));
    return syncedIds;
  }
}

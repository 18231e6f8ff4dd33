package io.revmirror.server.placement;

import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * The delays that each node last reported. All nodes hold nearly the same matrix, and so agree on a
 * successor without a further message.
 *
 * <p>A voter's <i>quorum delay</i> is the round trip within which it reaches a majority. A slow
 * node raises only its own quorum delay, and a slow network raises all of them, though not in the
 * same tick. So a successor must be faster than the leader even at its peak delay, which rises
 * earlier and falls later than the sustained one.
 */
public final class DelayMatrix {
  /**
   * The comparison of all voters.
   *
   * @param slowIds the voters whose quorum delay or local lag is clearly above that of the others
   * @param successorId the lowest id of a voter that is not slow and would commit clearly faster
   *     than the leader, or {@link Member#NONE}
   * @param fasterIds the voters that are not slow and at least moderately faster than the leader
   */
  public record Ranking(Set<Integer> slowIds, int successorId, List<Integer> fasterIds) {}

  private static final int SLOW_FACTOR = 2;
  private static final int MODERATE_MARGIN_DIVISOR = 10;

  private final Map<Integer, List<PeerPing.Delay>> delaysByReporter = new HashMap<>();
  private final long resolutionNanos;

  /** Differences below {@code resolutionNanos}, the interval between samples, are disregarded. */
  public DelayMatrix(long resolutionNanos) {
    this.resolutionNanos = resolutionNanos;
  }

  public void setDelays(int reporterId, List<PeerPing.Delay> delays) {
    delaysByReporter.put(reporterId, delays);
  }

  /** Compares the voters; {@code leaderId} may be {@link Member#NONE}. */
  public Ranking rankVoters(Membership membership, int leaderId) {
    List<Member> voters = membership.members().stream().filter(Member::voter).toList();
    long[] quorumNanos = new long[voters.size()];
    long bestNanos = DelayWindow.MAX_NANOS;
    long leaderNanos = 0;
    for (int index = 0; index < quorumNanos.length; index++) {
      int id = voters.get(index).id();
      quorumNanos[index] = getQuorumNanos(membership, id, PeerPing.Delay::sustainedNanos);
      bestNanos = Math.min(bestNanos, quorumNanos[index]);
      leaderNanos = id == leaderId ? quorumNanos[index] : leaderNanos;
    }
    long majorityLagNanos = -membership.getMajorityValue(id -> -getLagNanos(id));
    Set<Integer> slowIds = new HashSet<>();
    List<Integer> fasterIds = new ArrayList<>();
    int successorId = Member.NONE;
    for (int index = 0; index < quorumNanos.length; index++) {
      int id = voters.get(index).id();
      if (isClearlySlower(quorumNanos[index], bestNanos)
          || isClearlySlower(getLagNanos(id), majorityLagNanos)) {
        slowIds.add(id);
        continue;
      }
      if (2 * leaderNanos > 3 * quorumNanos[index]
          && getNearestNanos(voters, leaderId)
              > SLOW_FACTOR * getNearestNanos(voters, id)
                  + resolutionNanos / MODERATE_MARGIN_DIVISOR) {
        fasterIds.add(id);
      }
      if (isClearlySlower(leaderNanos, quorumNanos[index])
          && leaderNanos > SLOW_FACTOR * getQuorumNanos(membership, id, PeerPing.Delay::peakNanos)
          && (successorId == Member.NONE || id < successorId)) {
        successorId = id;
      }
    }
    return new Ranking(slowIds, successorId, fasterIds);
  }

  private boolean isClearlySlower(long delayNanos, long referenceNanos) {
    return delayNanos > SLOW_FACTOR * referenceNanos + resolutionNanos;
  }

  private long getQuorumNanos(
      Membership membership, int id, ToLongFunction<PeerPing.Delay> statistic) {
    return -membership.getMajorityValue(
        peerId -> id == peerId ? 0 : -getRoundTripNanos(id, peerId, statistic));
  }

  /** The round trip to the nearest peer has the least share of other machines' delays. */
  private long getNearestNanos(List<Member> voters, int id) {
    return voters.stream()
        .filter(peer -> peer.id() != id)
        .mapToLong(peer -> getRoundTripNanos(id, peer.id(), PeerPing.Delay::sustainedNanos))
        .min()
        .orElse(0);
  }

  /** The worse report counts, because a node measures nothing while it is suspended. */
  private long getRoundTripNanos(int id, int peerId, ToLongFunction<PeerPing.Delay> statistic) {
    return Math.max(
        getReportedNanos(id, peerId, statistic), getReportedNanos(peerId, id, statistic));
  }

  private long getLagNanos(int id) {
    return getReportedNanos(id, id, PeerPing.Delay::sustainedNanos);
  }

  private long getReportedNanos(
      int reporterId, int nodeId, ToLongFunction<PeerPing.Delay> statistic) {
    for (PeerPing.Delay delay : delaysByReporter.getOrDefault(reporterId, List.of())) {
      if (delay.nodeId() == nodeId) {
        return Math.clamp(statistic.applyAsLong(delay), 0, DelayWindow.MAX_NANOS);
      }
    }
    return DelayWindow.MAX_NANOS;
  }
}

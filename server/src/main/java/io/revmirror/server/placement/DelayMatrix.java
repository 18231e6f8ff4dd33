package io.revmirror.server.placement;

import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.ArrayList;
import java.util.Comparator;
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
 *
 * <p>Packet loss raises the delays of single links at random. If the leader's links lose pings, the
 * counts of all links therefore decide instead of the delays.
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

  private static final PeerPing.Delay UNMEASURED =
      new PeerPing.Delay(Member.NONE, DelayWindow.MAX_NANOS, DelayWindow.MAX_NANOS, 0);
  private static final int SLOW_FACTOR = 2;
  private static final int MODERATE_MARGIN_DIVISOR = 10;
  private static final int MIN_LOSS_COUNT = 6;
  private static final int LOSS_FACTOR = 3;

  /** One loss raises a link's peak by more than this number of sampling intervals. */
  private static final int LOSS_PEAK_INTERVALS = 5;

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
    Set<Integer> slowIds = findLaggingIds(membership, PeerPing.Delay::sustainedNanos);
    List<Integer> fasterIds = new ArrayList<>();
    List<Integer> successorIds = new ArrayList<>();
    for (int index = 0; index < quorumNanos.length; index++) {
      int id = voters.get(index).id();
      if (isClearlySlower(quorumNanos[index], bestNanos) || slowIds.contains(id)) {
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
          && leaderNanos
              > SLOW_FACTOR * getQuorumNanos(membership, id, PeerPing.Delay::peakNanos)) {
        successorIds.add(id);
      }
    }
    if (leaderId != Member.NONE && hasLossOnEveryQuorum(membership, leaderId)) {
      List<Integer> followerIds =
          voters.stream().map(Member::id).filter(id -> id != leaderId).toList();
      long lossCount = followerIds.stream().mapToLong(id -> getLossCount(leaderId, id)).sum();
      long referenceCount = countLossesAmong(followerIds);
      if (followerIds.size() > 1 && lossCount >= MIN_LOSS_COUNT + LOSS_FACTOR * referenceCount) {
        successorIds = followerIds.stream().filter(id -> !slowIds.contains(id)).toList();
      } else if (referenceCount > 0) {
        successorIds = List.of();
      }
    }
    return new Ranking(slowIds, selectSuccessor(membership, successorIds), fasterIds);
  }

  /**
   * Returns the voters whose peak lag is clearly above a majority's. They succeed a leader last,
   * because a slow leader may send too few entries for a slow disk to have a sustained lag.
   */
  public Set<Integer> findRecentlyLaggingIds(Membership membership) {
    return findLaggingIds(membership, PeerPing.Delay::peakNanos);
  }

  private Set<Integer> findLaggingIds(
      Membership membership, ToLongFunction<PeerPing.Delay> statistic) {
    long majorityNanos = -membership.getMajorityValue(id -> -getReportedValue(id, id, statistic));
    Set<Integer> laggingIds = new HashSet<>();
    for (Member member : membership.members()) {
      int id = member.id();
      if (member.voter() && isClearlySlower(getReportedValue(id, id, statistic), majorityNanos)) {
        laggingIds.add(id);
      }
    }
    return laggingIds;
  }

  private int selectSuccessor(Membership membership, List<Integer> candidateIds) {
    Set<Integer> laggingIds = findRecentlyLaggingIds(membership);
    return candidateIds.stream()
        .min(
            Comparator.<Integer, Boolean>comparing(laggingIds::contains).thenComparingInt(id -> id))
        .orElse(Member.NONE);
  }

  private boolean hasLossOnEveryQuorum(Membership membership, int leaderId) {
    return !membership.hasMajority(id -> getLossCount(leaderId, id) == 0);
  }

  /** A raised peak counts as one loss, because it lasts twice as long as the count. */
  private long countLossesAmong(List<Integer> ids) {
    long lossCount = 0;
    for (int index = 0; index < ids.size(); index++) {
      int id = ids.get(index);
      for (int peerId : ids.subList(0, index)) {
        boolean isPeakRaised =
            getLinkValue(id, peerId, PeerPing.Delay::peakNanos)
                > getLinkValue(id, peerId, PeerPing.Delay::sustainedNanos)
                    + LOSS_PEAK_INTERVALS * resolutionNanos;
        lossCount += Math.max(getLossCount(id, peerId), isPeakRaised ? 1 : 0);
      }
    }
    return lossCount;
  }

  private long getLossCount(int id, int peerId) {
    return getLinkValue(id, peerId, PeerPing.Delay::lossCount);
  }

  private boolean isClearlySlower(long delayNanos, long referenceNanos) {
    return delayNanos > SLOW_FACTOR * referenceNanos + resolutionNanos;
  }

  private long getQuorumNanos(
      Membership membership, int id, ToLongFunction<PeerPing.Delay> statistic) {
    return -membership.getMajorityValue(
        peerId -> id == peerId ? 0 : -getLinkValue(id, peerId, statistic));
  }

  /** The round trip to the nearest peer has the least share of other machines' delays. */
  private long getNearestNanos(List<Member> voters, int id) {
    return voters.stream()
        .filter(peer -> peer.id() != id)
        .mapToLong(peer -> getLinkValue(id, peer.id(), PeerPing.Delay::sustainedNanos))
        .min()
        .orElse(0);
  }

  /** The worse report counts, because a node measures nothing while it is suspended. */
  private long getLinkValue(int id, int peerId, ToLongFunction<PeerPing.Delay> statistic) {
    return Math.max(
        getReportedValue(id, peerId, statistic), getReportedValue(peerId, id, statistic));
  }

  private long getReportedValue(
      int reporterId, int nodeId, ToLongFunction<PeerPing.Delay> statistic) {
    for (PeerPing.Delay delay : delaysByReporter.getOrDefault(reporterId, List.of())) {
      if (delay.nodeId() == nodeId) {
        return Math.clamp(statistic.applyAsLong(delay), 0, DelayWindow.MAX_NANOS);
      }
    }
    return statistic.applyAsLong(UNMEASURED);
  }
}

package io.revmirror.server.placement;

import static io.revmirror.protocol.delay.PingTimer.MAX_NANOS;

import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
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
   * @param slowIds the voters whose quorum delay or peak local lag is clearly above that of the
   *     others
   * @param successorId the lowest id of a voter that is not slow and would commit clearly faster
   *     than the leader, or {@link Member#NONE}
   * @param fasterId the same for a voter that is at least moderately faster
   */
  public record Ranking(Set<Integer> slowIds, int successorId, int fasterId) {}

  private static final PeerPing.Delay UNMEASURED =
      new PeerPing.Delay(Member.NONE, MAX_NANOS, MAX_NANOS, 0);
  private static final int SLOW_FACTOR = 2;
  private static final int MODERATE_MARGIN_DIVISOR = 10;
  private static final int MIN_LOSS_COUNT = 6;
  private static final int LOSS_FACTOR = 3;

  private final Map<Integer, List<PeerPing.Delay>> delaysByReporter = new HashMap<>();
  private final Map<Integer, Long> reportTicksByReporter = new HashMap<>();
  private final long resolutionNanos;
  private long tickCount;

  /** Differences below {@code resolutionNanos}, the interval between samples, are disregarded. */
  public DelayMatrix(long resolutionNanos) {
    this.resolutionNanos = resolutionNanos;
  }

  public void setDelays(int reporterId, List<PeerPing.Delay> delays) {
    delaysByReporter.put(reporterId, delays);
    reportTicksByReporter.put(reporterId, tickCount);
  }

  /** Ages the reports by one interval between samples. */
  public void countTick() {
    tickCount++;
  }

  /**
   * Returns whether either node has, within {@code timeoutNanos}, reported a sustained round trip
   * to the other below that timeout. A node measures only the connection that it dialed, and one
   * connection carries Raft messages in both directions.
   */
  public boolean hasLink(int id, int peerId, long timeoutNanos) {
    return hasDialedConnection(id, peerId, timeoutNanos)
        || hasDialedConnection(peerId, id, timeoutNanos);
  }

  private boolean hasDialedConnection(int reporterId, int peerId, long timeoutNanos) {
    Long reportTick = reportTicksByReporter.get(reporterId);
    return reportTick != null
        && (tickCount - reportTick) * resolutionNanos < timeoutNanos
        && getReportedValue(reporterId, peerId, PeerPing.Delay::sustainedNanos)
            < Math.min(timeoutNanos, MAX_NANOS);
  }

  /** Compares the voters; {@code leaderId} may be {@link Member#NONE}. */
  public Ranking rankVoters(Membership membership, int leaderId) {
    List<Integer> voterIds =
        membership.members().stream().filter(Member::voter).map(Member::id).sorted().toList();
    Map<Integer, Long> quorumNanos = new HashMap<>();
    voterIds.forEach(
        id -> quorumNanos.put(id, getQuorumNanos(membership, id, PeerPing.Delay::sustainedNanos)));
    long bestNanos = quorumNanos.values().stream().reduce(MAX_NANOS, Math::min);
    long leaderNanos = quorumNanos.getOrDefault(leaderId, 0L);
    long majorityLagNanos = getMajorityLagNanos(membership);
    List<Integer> followerIds = voterIds.stream().filter(id -> id != leaderId).toList();
    boolean hasLoss =
        leaderId != Member.NONE && !membership.hasMajority(id -> getLossCount(leaderId, id) == 0);
    long referenceLossCount = hasLoss ? countLossesAmong(followerIds) : 0;
    boolean isLeaderLossy =
        hasLoss
            && followerIds.size() > 1
            && followerIds.stream().mapToLong(id -> getLossCount(leaderId, id)).sum()
                >= MIN_LOSS_COUNT + LOSS_FACTOR * referenceLossCount;
    Set<Integer> slowIds = new HashSet<>();
    int successorId = Member.NONE;
    int fasterId = Member.NONE;
    for (int id : voterIds.reversed()) {
      long ownNanos = quorumNanos.getOrDefault(id, MAX_NANOS);
      if (isClearlySlower(ownNanos, bestNanos)
          || isClearlySlower(getPeakLagNanos(id), majorityLagNanos)) {
        slowIds.add(id);
        continue;
      }
      if (hasMaxLag(id)) {
        continue;
      }
      if (2 * leaderNanos > 3 * ownNanos
          && getNearestNanos(voterIds, leaderId)
              > SLOW_FACTOR * getNearestNanos(voterIds, id)
                  + resolutionNanos / MODERATE_MARGIN_DIVISOR) {
        fasterId = id;
      }
      if ((isLeaderLossy && id != leaderId)
          || (referenceLossCount == 0
              && isClearlySlower(leaderNanos, ownNanos)
              && leaderNanos
                  > SLOW_FACTOR * getQuorumNanos(membership, id, PeerPing.Delay::peakNanos))) {
        successorId = id;
      }
    }
    return new Ranking(slowIds, successorId, fasterId);
  }

  /**
   * Returns the voter with the least quorum delay among those that do not lag, if {@code leaderId}
   * reports the maximum lag and a majority does not. Otherwise returns {@link Member#NONE}.
   */
  public int findSuccessorByLag(Membership membership, int leaderId) {
    long majorityLagNanos = getMajorityLagNanos(membership);
    if (!hasMaxLag(leaderId) || !isClearlySlower(MAX_NANOS, majorityLagNanos)) {
      return Member.NONE;
    }
    return membership.members().stream()
        .filter(Member::voter)
        .map(Member::id)
        .filter(id -> !isClearlySlower(getPeakLagNanos(id), majorityLagNanos))
        .min(
            Comparator.comparingLong(
                id -> getQuorumNanos(membership, id, PeerPing.Delay::sustainedNanos)))
        .orElse(Member.NONE);
  }

  private boolean hasMaxLag(int id) {
    return getReportedValue(id, id, PeerPing.Delay::sustainedNanos) == MAX_NANOS;
  }

  /** A slow leader may send too few entries for a slow disk to have a sustained lag. */
  private long getMajorityLagNanos(Membership membership) {
    return -membership.getMajorityValue(id -> -getPeakLagNanos(id));
  }

  private long getPeakLagNanos(int id) {
    return getReportedValue(id, id, PeerPing.Delay::peakNanos);
  }

  private long countLossesAmong(List<Integer> ids) {
    return ids.stream()
        .flatMapToLong(
            id ->
                ids.stream()
                    .filter(peerId -> peerId < id)
                    .mapToLong(peerId -> getLossCount(id, peerId)))
        .sum();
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
  private long getNearestNanos(List<Integer> voterIds, int id) {
    return voterIds.stream()
        .filter(peerId -> peerId != id)
        .mapToLong(peerId -> getLinkValue(id, peerId, PeerPing.Delay::sustainedNanos))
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
        return Math.clamp(statistic.applyAsLong(delay), 0, MAX_NANOS);
      }
    }
    return statistic.applyAsLong(UNMEASURED);
  }
}

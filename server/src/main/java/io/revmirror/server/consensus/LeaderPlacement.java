package io.revmirror.server.consensus;

import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.transfer.QueueMonitor;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.placement.DelayMatrix;
import io.revmirror.server.placement.DelayWindow;
import io.revmirror.server.placement.ReplacementBackoff;
import io.revmirror.server.placement.Utilization;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges delay measurements with the peers, and moves leadership away from a slow node. Confined
 * to the core loop.
 *
 * <p>The leader acts first, because its transfer leaves no outcome unknown. If it is too slow for
 * that, the successor starts the election by itself. A leader that is only moderately slower gets
 * several seconds to recover. A leader whose own work explains its delay stays, because its
 * successor would have the same work and colder code.
 *
 * <p>A node whose certificate has expired accepts no new connection. It reports the maximum lag, so
 * that it is no successor, and transfers its leadership. Each node checks only its own certificate,
 * so nodes whose clocks differ still agree.
 */
final class LeaderPlacement {
  private static final int TAKEOVER_DELAY_TICKS = 5;
  private static final int RETRY_INTERVAL_TICKS = 500;
  private static final int IDLE_TIMEOUT_TICKS = 100;
  private static final int IDLE_PING_INTERVAL_TICKS = 5;
  private static final int MAX_DISADVANTAGE_TICKS = 5 * DelayWindow.TICK_COUNT;
  private static final int BUSY_PERCENT = 33;

  /** The utilization omits socket calls, which take up to a third of a saturated core loop. */
  private static final int SATURATED_PERCENT = 50;

  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderPlacement.class);

  private final int nodeId;
  private final Environment environment;
  private final RaftNode raft;
  private final Map<Integer, PeerLink> links;
  private final DelayMatrix matrix = new DelayMatrix(RaftDriver.TICK_NANOS);
  private final DelayWindow localLag;
  private final QueueMonitor<Integer> queueMonitor;
  private final ReplacementBackoff backoff = new ReplacementBackoff();
  private final Utilization utilization = new Utilization();
  private long tickCount;
  private long nextAttemptTick;
  private long lastIndex;
  private long idleTicks;
  private int leaderUtilizationPercent;
  private boolean isLeaderSaturated;

  /** The ticks in which a voter was moderately faster than the leader, less the other ticks. */
  private int disadvantageTicks;

  /**
   * {@code queueMonitor} gets the least round trip of each round of pings, which only this node's
   * own link and processors raise.
   */
  LeaderPlacement(
      int nodeId,
      Environment environment,
      RaftNode raft,
      Map<Integer, PeerLink> links,
      QueueMonitor<Integer> queueMonitor) {
    this.queueMonitor = queueMonitor;
    queueMonitor.addTarget(nodeId);
    this.nodeId = nodeId;
    this.environment = environment;
    this.raft = raft;
    this.links = links;
    localLag = new DelayWindow(nodeId);
  }

  void onPing(int peerId, PeerPing ping) {
    matrix.setDelays(peerId, ping.delays());
    recordUtilization(peerId, ping.utilizationPercent());
  }

  boolean hasLink(int id, int peerId, long timeoutNanos) {
    return matrix.hasLink(id, peerId, timeoutNanos);
  }

  /** Returns whether this node leads, and its core loop has been busy since it was saturated. */
  boolean isLeaderSaturated() {
    return isLeaderSaturated;
  }

  void tick(long nowNanos, long totalWorkNanos) {
    tickCount++;
    matrix.countTick();
    int utilizationPercent = utilization.countTick(nowNanos, totalWorkNanos);
    recordUtilization(nodeId, utilizationPercent);
    isLeaderSaturated =
        raft.isLeader()
            && utilizationPercent >= (isLeaderSaturated ? BUSY_PERCENT : SATURATED_PERCENT);
    List<PeerPing.Delay> delays = sampleDelays();
    matrix.setDelays(nodeId, delays);
    idleTicks = raft.getLastPosition().index() == lastIndex ? idleTicks + 1 : 0;
    lastIndex = raft.getLastPosition().index();
    Membership membership = raft.getMembership();
    boolean isReplica = membership.isReplica(nodeId);
    boolean isRoutineTick = tickCount % IDLE_PING_INTERVAL_TICKS == 0;
    // The delays of a replica's links place no leader.
    if ((idleTicks < IDLE_TIMEOUT_TICKS && !isReplica) || !queueMonitor.isIdle() || isRoutineTick) {
      links.values().stream()
          .mapToLong(PeerLink::getRoundTripNanos)
          .min()
          .ifPresent(nanos -> queueMonitor.addRoundTrip(nodeId, nanos));
      PeerPing ping = new PeerPing(delays, utilizationPercent);
      links.forEach(
          (peerId, link) -> {
            if (isRoutineTick || !membership.isReplica(peerId)) {
              link.sendPing(ping);
            }
          });
    }
    compareVoters();
    transferIfCertificateExpired();
  }

  private void recordUtilization(int reporterId, int percent) {
    if (reporterId == raft.getLeaderId()) {
      leaderUtilizationPercent = percent;
    }
  }

  private void compareVoters() {
    int leaderId = raft.getLeaderId();
    DelayMatrix.Ranking ranking = matrix.rankVoters(raft.getMembership(), leaderId);
    raft.setSlowIds(ranking.slowIds());
    if (leaderUtilizationPercent >= SATURATED_PERCENT) {
      backoff.restartHold();
    }
    boolean hasDisadvantage =
        ranking.fasterId() != Member.NONE && leaderUtilizationPercent < BUSY_PERCENT;
    long balanceTicks = raft.isLeader() ? disadvantageTicks + (hasDisadvantage ? 1L : -1L) : 0;
    disadvantageTicks = Math.clamp(balanceTicks, 0, MAX_DISADVANTAGE_TICKS);
    int successorId = ranking.successorId();
    long overdueTicks =
        backoff.countTick(
            leaderId, successorId != Member.NONE || hasDisadvantage, ranking.slowIds());
    if (successorId == Member.NONE && disadvantageTicks == MAX_DISADVANTAGE_TICKS) {
      successorId = ranking.fasterId();
    }
    if (successorId != Member.NONE
        && isActionDue(overdueTicks, successorId)
        && tryReplaceLeader(successorId)) {
      LOGGER.warn(
          "Node {} moves leadership from slow node {} to node {}", nodeId, leaderId, successorId);
    }
  }

  private void transferIfCertificateExpired() {
    if (raft.isLeader() && Environment.hasCertificateExpired(environment)) {
      int successorId = matrix.findSuccessorByLag(raft.getMembership(), nodeId);
      if (successorId != Member.NONE && tryReplaceLeader(successorId)) {
        LOGGER.warn(
            "Node {} moves leadership to node {} because its own certificate has expired",
            nodeId,
            successorId);
      }
    }
  }

  private boolean tryReplaceLeader(int successorId) {
    if (tickCount < nextAttemptTick || !raft.tryReplaceLeader(successorId)) {
      return false;
    }
    nextAttemptTick = tickCount + RETRY_INTERVAL_TICKS;
    return true;
  }

  /** Over a slower link, a transfer would end after the takeover, and the reports are outdated. */
  private boolean isActionDue(long overdueTicks, int successorId) {
    if (!raft.isLeader()) {
      return overdueTicks > TAKEOVER_DELAY_TICKS;
    }
    PeerLink link = links.get(successorId);
    return overdueTicks > 0
        && link != null
        && link.getRoundTripNanos() < TAKEOVER_DELAY_TICKS * RaftDriver.TICK_NANOS;
  }

  private List<PeerPing.Delay> sampleDelays() {
    List<PeerPing.Delay> delays = new ArrayList<>();
    delays.add(
        localLag.addSample(
            Environment.hasCertificateExpired(environment)
                ? Long.MAX_VALUE
                : raft.getLocalLagNanos()));
    links.values().forEach(link -> delays.add(link.sampleDelay()));
    return delays;
  }
}

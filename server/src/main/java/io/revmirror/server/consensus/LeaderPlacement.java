package io.revmirror.server.consensus;

import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.protocol.snapshot.BandwidthBudget;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.model.Member;
import io.revmirror.server.placement.AdvantageCounter;
import io.revmirror.server.placement.DelayMatrix;
import io.revmirror.server.placement.DelayWindow;
import io.revmirror.server.placement.ReplacementBackoff;
import io.revmirror.server.placement.SurgeDetector;
import io.revmirror.server.placement.UtilizationWindow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges delay measurements with the peers, and moves leadership away from a slow node. Confined
 * to the core loop.
 *
 * <p>The leader acts first, because its transfer leaves no outcome unknown. If it is too slow for
 * that, the successor starts the election by itself. A leader that is only moderately slower gets
 * several seconds to recover, and then always transfers. A leader whose own work explains its delay
 * stays, because its successor would have the same work and colder code.
 */
final class LeaderPlacement {
  private static final int TAKEOVER_DELAY_TICKS = 5;
  private static final int RETRY_INTERVAL_TICKS = 500;
  private static final int IDLE_TIMEOUT_TICKS = 100;
  private static final int IDLE_PING_INTERVAL_TICKS = 5;
  private static final int BUSY_PERCENT = 33;
  private static final int SATURATED_PERCENT = 70;
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderPlacement.class);

  private final int nodeId;
  private final RaftNode raft;
  private final Map<Integer, PeerLink> links;
  private final DelayMatrix matrix = new DelayMatrix(RaftDriver.TICK_NANOS);
  private final DelayWindow localLag;
  private final BandwidthBudget snapshotBudget;
  private final ReplacementBackoff backoff = new ReplacementBackoff();
  private final ReplacementBackoff moderateBackoff = new ReplacementBackoff();
  private final AdvantageCounter advantages = new AdvantageCounter();
  private final SurgeDetector surges = new SurgeDetector();
  private final UtilizationWindow utilization = new UtilizationWindow();
  private long tickCount;
  private long nextAttemptTick;
  private long lastIndex;
  private long idleTicks;

  /**
   * {@code snapshotBudget} gets the least round trip of each round of pings, which only this node's
   * own link and processors raise.
   */
  LeaderPlacement(
      int nodeId, RaftNode raft, Map<Integer, PeerLink> links, BandwidthBudget snapshotBudget) {
    this.snapshotBudget = snapshotBudget;
    this.nodeId = nodeId;
    this.raft = raft;
    this.links = links;
    localLag = new DelayWindow(nodeId);
  }

  void onPing(int peerId, PeerPing ping) {
    matrix.setDelays(peerId, ping.delays());
    holdBusyLeader(peerId, ping.utilizationPercent());
  }

  void tick(long revision, long nowNanos, long totalWorkNanos) {
    tickCount++;
    int utilizationPercent = utilization.countTick(nowNanos, totalWorkNanos);
    holdBusyLeader(nodeId, utilizationPercent);
    List<PeerPing.Delay> delays = sampleDelays();
    matrix.setDelays(nodeId, delays);
    idleTicks = raft.getLastPosition().index() == lastIndex ? idleTicks + 1 : 0;
    lastIndex = raft.getLastPosition().index();
    if (idleTicks < IDLE_TIMEOUT_TICKS
        || !snapshotBudget.isIdle()
        || tickCount % IDLE_PING_INTERVAL_TICKS == 0) {
      links.values().stream()
          .mapToLong(PeerLink::getRoundTripNanos)
          .filter(nanos -> nanos < DelayWindow.MAX_NANOS)
          .min()
          .ifPresent(snapshotBudget::addRoundTrip);
      PeerPing ping = new PeerPing(delays, utilizationPercent);
      links.values().forEach(link -> link.sendPing(ping));
    }
    if (surges.countTick(revision)) {
      backoff.restartHold();
      moderateBackoff.restartHold();
    }
    compareVoters();
  }

  private void holdBusyLeader(int reporterId, int utilizationPercent) {
    if (reporterId == raft.getLeaderId() && utilizationPercent >= BUSY_PERCENT) {
      moderateBackoff.restartHold();
      if (utilizationPercent >= SATURATED_PERCENT) {
        backoff.restartHold();
      }
    }
  }

  private void compareVoters() {
    int leaderId = raft.getLeaderId();
    DelayMatrix.Ranking ranking = matrix.rankVoters(raft.getMembership(), leaderId);
    Set<Integer> slowIds = new HashSet<>(ranking.slowIds());
    slowIds.addAll(matrix.findRecentlyLaggingIds(raft.getMembership()));
    raft.setSlowIds(slowIds);
    int successorId = ranking.successorId();
    long overdueTicks = backoff.countTick(leaderId, successorId != Member.NONE, ranking.slowIds());
    int fasterId = advantages.countTick(raft.getTerm(), ranking.fasterIds());
    long moderateTicks =
        moderateBackoff.countTick(leaderId, !ranking.fasterIds().isEmpty(), ranking.slowIds());
    if (isActionDue(overdueTicks, successorId)) {
      replaceLeader(leaderId, successorId);
    } else if (raft.isLeader()
        && fasterId != Member.NONE
        && moderateTicks > 0
        && successorId == Member.NONE) {
      replaceLeader(leaderId, fasterId);
    }
  }

  private void replaceLeader(int leaderId, int successorId) {
    if (tickCount >= nextAttemptTick && raft.tryReplaceLeader(successorId)) {
      nextAttemptTick = tickCount + RETRY_INTERVAL_TICKS;
      LOGGER.warn(
          "Node {} moves leadership from slow node {} to node {}", nodeId, leaderId, successorId);
    }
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
    delays.add(localLag.addSample(raft.getLocalLagNanos()));
    links.values().forEach(link -> delays.add(link.sampleDelay()));
    return delays;
  }
}

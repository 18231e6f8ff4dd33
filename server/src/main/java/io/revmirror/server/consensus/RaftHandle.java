package io.revmirror.server.consensus;

import io.revmirror.engine.Engine;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.protocol.WireVersion;
import io.revmirror.protocol.cluster.ClusterHistory;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.security.Identity;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.snapshot.SnapshotService;
import io.revmirror.server.stream.ChangeFeed;
import io.revmirror.server.validation.UnpublishedBatches;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The thread-safe facade of a {@link RaftDriver}. The public methods of everything it returns are
 * thread-safe too, except for the writer's side of the engine and the feed.
 */
public final class RaftHandle {
  private final RaftDriver driver;
  private final NodeContext context;
  private final Replica replica;
  private final ReadBarrier readBarrier;
  private final PeerLinks peers;
  private final ChangeFeed feed;
  private final SnapshotService snapshotService;

  private volatile Topology topology = new Topology(0, 0, List.of());
  private volatile Membership membership = Membership.EMPTY;
  private volatile boolean isVerified;

  /** When the topology last ceased to name a leader, or this node's start. */
  private volatile long leaderLossNanos;

  RaftHandle(RaftDriver driver, ReadBarrier readBarrier, PeerLinks peers) {
    this.driver = driver;
    this.readBarrier = readBarrier;
    this.peers = peers;
    context = driver.getContext();
    replica = driver.getReplica();
    feed = driver.getStorage().getFeed();
    snapshotService = driver.getStorage().getSnapshotService();
    leaderLossNanos = context.getNanoTime();
  }

  /** Runs {@code task} on the core loop, unless the node has stopped. */
  public void executeOnCoreLoop(Consumer<RaftDriver> task) {
    context.coreLoop().execute(() -> task.accept(driver));
  }

  /** Moves a connection from a peer to the core loop. Called from its {@code onMessage}. */
  public void acceptPeer(int peerId, Connection connection) {
    peers.acceptConnection(peerId, connection);
  }

  /** Completes on the core loop once this node has learned of its removal from the cluster. */
  public CompletableFuture<?> getRemoval() {
    return peers.getRemoval();
  }

  public NodeContext getContext() {
    return context;
  }

  public ReadBarrier getReadBarrier() {
    return readBarrier;
  }

  public ChangeFeed getFeed() {
    return feed;
  }

  public SnapshotService getSnapshotService() {
    return snapshotService;
  }

  /** A snapshot installation replaces the engine and closes the old one. */
  public Engine getEngine() {
    return replica.getState().getEngine();
  }

  public UnpublishedBatches getUnpublishedBatches() {
    return replica.getUnpublishedBatches();
  }

  /** See {@link Replica#getMembershipIndex}. */
  public long getMembershipIndex() {
    return replica.getMembershipIndex();
  }

  public long getCompactRevision() {
    return replica.getState().getCompactRevision();
  }

  /** See {@code ReplicatedState#countTableBytes}. */
  public long countTableBytes() {
    return replica.getState().countTableBytes();
  }

  public LeaseTable getLeases() {
    return replica.getState().getLeases();
  }

  public List<SkippedRange> getSkippedRanges() {
    return replica.getState().getSkippedRanges();
  }

  public ClusterHistory getHistory() {
    return replica.getState().getHistory();
  }

  /** The topology names this node as the leader only once commits are accepted. */
  public Topology getTopology() {
    return topology;
  }

  /** Returns how long the topology has named no leader, or 0 if it names one. */
  public long getLeaderlessNanos() {
    return topology.leaderId() == 0 ? context.getNanoTime() - leaderLossNanos : 0;
  }

  /** Returns false while the node is recovering. */
  public boolean isVerified() {
    return isVerified;
  }

  /** Returns the oldest version with which another node may connect. */
  public WireVersion getMinPeerVersion() {
    return getMinPeerVersion(membership);
  }

  static WireVersion getMinPeerVersion(Membership membership) {
    return membership.isUpgraded() ? WireVersion.CURRENT : WireVersion.CURRENT.getPrevious();
  }

  /** See {@link Membership#isUpgraded}. */
  public boolean isClusterUpgraded() {
    return membership.isUpgraded();
  }

  /** See {@link Membership#revokedNames}. */
  public List<String> getRevokedNames() {
    return membership.revokedNames();
  }

  public boolean isRevoked(Identity identity) {
    return identity.matchesAnyName(this::isRevoked);
  }

  public boolean isRevoked(String identityName) {
    return Collections.binarySearch(getRevokedNames(), identityName) >= 0;
  }

  void setVerified(boolean verified) {
    isVerified = verified;
  }

  void setTopology(Topology newTopology, Membership newMembership) {
    if (topology.leaderId() != 0 && newTopology.leaderId() == 0) {
      leaderLossNanos = context.getNanoTime();
    }
    membership = newMembership;
    topology = newTopology;
  }
}

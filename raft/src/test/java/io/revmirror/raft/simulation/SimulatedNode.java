package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftNode;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.Membership;
import java.util.ArrayList;
import java.util.List;

/** A node id: the storage of its host, which outlives crashes, and the running process, if any. */
public final class SimulatedNode {
  /** A host that is out of service. Its process, if any, is suspended. */
  private record FormerHost(SimulatedStorage storage, SimulatedDriver driver) {}

  SimulatedStorage storage = new SimulatedStorage();
  long syncMillis = 1;
  long readMillis;
  long minLogTerm;
  long pausedUntilMillis;
  private final Cluster cluster;
  private final int id;
  private SimulatedDriver driver;
  private boolean dataLost;
  private final List<FormerHost> formerHosts = new ArrayList<>();
  private boolean markerStale;
  private long maxTermAtMove;
  private LogPosition appliedPositionAtMove = LogPosition.ZERO;

  SimulatedNode(Cluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
  }

  public int getId() {
    return id;
  }

  public RaftNode getRaft() {
    return driver.raft;
  }

  public SimulatedDriver getDriver() {
    return driver;
  }

  boolean isRunning() {
    return driver != null;
  }

  /** Returns whether the process is running and not paused. */
  boolean isResponsive() {
    return isRunning() && cluster.getNowMillis() >= pausedUntilMillis;
  }

  /** Returns whether the disk was replaced and the node has not been verified since. */
  boolean hasLostData() {
    return dataLost;
  }

  /** A former host has its data again only after it has been recovering without a marker. */
  void updateDataLoss() {
    if (!getRaft().isVerified()) {
      markerStale &= storage.marker != null;
    } else if (!markerStale && hasReachedMove() && !storage.disk.hardState.damaged()) {
      dataLost = false;
    }
  }

  /**
   * Returns false if a suspended process has merely completed an admission from before the move.
   */
  private boolean hasReachedMove() {
    return getRaft().getTerm() >= maxTermAtMove
        && storage.disk.contains(appliedPositionAtMove)
        && (!dataLost || cluster.getNodes().stream().noneMatch(this::isSupersededBy));
  }

  /** Returns whether a longer log names an incarnation that ran on another host of this node. */
  private boolean isSupersededBy(SimulatedNode peer) {
    if (!hasFormerHost() || !peer.isRunning()) {
      return false;
    }
    long incarnation = peer.getRaft().getMembership().getIncarnation(id);
    return incarnation != Membership.NO_INCARNATION
        && !storage.disk.hardState.lineage().contains(incarnation)
        && peer.getRaft().getStatus().lastIndex() > getRaft().getStatus().lastIndex();
  }

  public void start() {
    driver = new SimulatedDriver(cluster, this);
    cluster.invariants.forEach(invariant -> invariant.onStarted(this));
    driver.startTicking();
  }

  /** Ends the process without closing its connections. Unfinished writes are partly lost. */
  public void crash() {
    driver = null;
    pausedUntilMillis = 0;
    storage.crash(cluster.random);
  }

  /** Crashes the process and loses the marker, as a power loss does. */
  public void powerOff() {
    crash();
    storage.marker = null;
  }

  public void pause(long durationMillis) {
    pausedUntilMillis = cluster.getNowMillis() + durationMillis;
  }

  public void setReadMillis(long newReadMillis) {
    readMillis = newReadMillis;
  }

  /** Takes effect at the next start. */
  public void setMinLogTerm(long term) {
    minLogTerm = term;
  }

  public void setSyncMillis(long newSyncMillis) {
    syncMillis = newSyncMillis;
  }

  public DiskImage copyDisk() {
    return storage.disk.copy();
  }

  /** Crashes the process and gives the node a copy of {@code image}. The marker stays. */
  public void replaceDisk(DiskImage image) {
    crash();
    storage.disk = image.copy();
    dataLost = true;
  }

  /** Like {@link #replaceDisk}, with the disk and the marker of {@code source}. */
  public void copyHost(SimulatedNode source) {
    replaceDisk(source.storage.disk);
    storage.marker = source.storage.marker;
  }

  /** Moves the node id to a new host with a copy of {@code image}, no marker and no process. */
  public void moveToNewHost(DiskImage image) {
    switchHost(new SimulatedStorage(), null);
    storage.disk = image.copy();
  }

  boolean hasFormerHost() {
    return !formerHosts.isEmpty();
  }

  /** Moves the node id back to a random former host, with its disk, marker and process. */
  public void returnToFormerHost() {
    FormerHost host = formerHosts.remove(cluster.random.nextInt(formerHosts.size()));
    switchHost(host.storage(), host.driver());
    if (isRunning()) {
      driver.resumeActions();
    }
  }

  private void switchHost(SimulatedStorage newStorage, SimulatedDriver newDriver) {
    formerHosts.add(new FormerHost(storage, driver));
    maxTermAtMove = Math.max(maxTermAtMove, storage.disk.hardState.term());
    appliedPositionAtMove = cluster.faultBudget.getAppliedPosition();
    storage = newStorage;
    driver = newDriver;
    dataLost = true;
    markerStale = true;
  }

  void receive(SimulatedNetwork.Packet packet) {
    if (isRunning()) {
      driver.schedule(0, () -> getRaft().onMessage(packet.senderId(), packet.message()));
    }
  }

  void closeConnection(int peerId) {
    if (isRunning()) {
      driver.schedule(2, () -> getRaft().onPeerDisconnected(peerId));
    }
  }
}

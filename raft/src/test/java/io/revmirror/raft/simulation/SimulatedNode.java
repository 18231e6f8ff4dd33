package io.revmirror.raft.simulation;

import io.revmirror.raft.RaftNode;

/** A machine: its storage, which outlives crashes, and the process that is running, if any. */
public final class SimulatedNode {
  final SimulatedStorage storage = new SimulatedStorage();
  long syncMillis = 1;
  long pausedUntilMillis;
  private final Cluster cluster;
  private final int id;
  private SimulatedDriver driver;
  private boolean dataLost;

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

  void onVerified() {
    dataLost = false;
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

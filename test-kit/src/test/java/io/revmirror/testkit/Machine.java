package io.revmirror.testkit;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.security.Identity;

/** A host with a disk and clocks, which runs at most one process at a time. */
public final class Machine {
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;

  final Scheduler scheduler;
  final SimulatedNetwork network;
  private final String host;
  private final SimulatedDisk disk;
  private Identity identity = Identity.LOOPBACK;
  private long bootNanos;
  private long wallClockOffsetMillis;
  private long maxPastWallClockMillis;
  private boolean hasPower = true;
  private SimulatedProcess process;

  public Machine(String host, Scheduler scheduler, SimulatedNetwork network) {
    this.host = host;
    this.scheduler = scheduler;
    this.network = network;
    disk = new SimulatedDisk(scheduler.getRandom().nextLong());
    bootNanos = -scheduler.drawNanos(1, 1e9);
    network.addMachine(this);
  }

  public String getHost() {
    return host;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Returns the running process, or null. */
  public SimulatedProcess getProcess() {
    return process;
  }

  public SimulatedProcess startProcess() {
    hasPower = true;
    process = new SimulatedProcess(this);
    return process;
  }

  /** Ends the process. The kernel closes its sockets and keeps its unsynced writes. */
  public void killProcess() {
    if (process != null) {
      process.terminate();
      process = null;
    }
    disk.crashProcess();
  }

  /** Ends the process without closing its sockets, and drops unsynced writes and the marker. */
  public void losePower() {
    hasPower = false;
    killProcess();
    disk.losePower();
    bootNanos = scheduler.getNowNanos();
  }

  /** Returns the latest time that the wall clock has shown. */
  public long getMaxWallClockMillis() {
    return Math.max(maxPastWallClockMillis, getWallClockMillis());
  }

  public void stepWallClock(long deltaMillis) {
    maxPastWallClockMillis = getMaxWallClockMillis();
    wallClockOffsetMillis += deltaMillis;
  }

  boolean hasPower() {
    return hasPower;
  }

  long getUptimeNanos() {
    return scheduler.getNowNanos() - bootNanos;
  }

  public long getWallClockMillis() {
    return EPOCH_MILLIS + wallClockOffsetMillis + NANOSECONDS.toMillis(scheduler.getNowNanos());
  }

  /** Sets the identity that connections to this machine report, as a certificate does. */
  public void setIdentity(Identity newIdentity) {
    identity = newIdentity;
  }

  Identity getIdentity() {
    return identity;
  }
}

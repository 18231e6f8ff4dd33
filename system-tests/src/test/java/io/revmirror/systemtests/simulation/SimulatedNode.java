package io.revmirror.systemtests.simulation;

import io.revmirror.engine.codec.MalformedDataException;
import io.revmirror.protocol.Endpoint;
import io.revmirror.server.StoreNode;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import io.revmirror.testkit.SimulationLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/** A store machine with a supervisor that restarts its node after an exit. */
final class SimulatedNode {
  final int id;
  final Machine machine;
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private StoreNode node;
  private boolean hasLostData;
  private boolean hasLatentDamage;
  private boolean isDuplicated;
  private boolean mayFailIo;
  private boolean retired;

  SimulatedNode(
      String host,
      int id,
      Scheduler scheduler,
      SimulatedNetwork network,
      SimulatedCluster cluster) {
    this.id = id;
    this.scheduler = scheduler;
    this.cluster = cluster;
    machine = new Machine(host, scheduler, network);
  }

  Endpoint getEndpoint() {
    return new Endpoint(machine.getHost(), Endpoint.DEFAULT_PORT);
  }

  boolean isLeader() {
    return machine.isRunning() && node.isLeader();
  }

  boolean isReady() {
    return machine.isRunning() && node.isReady();
  }

  /** Returns whether the disk may lack data that the node has acknowledged. */
  boolean isDamaged() {
    hasLostData &= !isReady();
    return hasLostData || hasLatentDamage || isDuplicated;
  }

  /** Counts the node as damaged for good, because a former host may have replaced it unnoticed. */
  void markDuplicated() {
    isDuplicated = true;
  }

  void formatDisk(UUID clusterId) {
    try {
      StoreNode.format(cluster.createConfig(id), machine.getDisk(), clusterId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills {@code source}, and copies its disk and, if {@code copiesMarker}, its marker. */
  void copyHost(SimulatedNode source, boolean copiesMarker) {
    source.machine.killProcess();
    mayFailIo = source.mayFailIo;
    machine.getDisk().restoreImage(source.machine.getDisk().copyImage());
    if (copiesMarker) {
      machine.getDisk().copyMemoryFiles(source.machine.getDisk());
    }
  }

  /** Returns whether the process runs, but has not opened its storage. */
  boolean isStarting() {
    return machine.isRunning() && !node.getService().isDone();
  }

  /** Counts the stopped node as damaged until it has caught up. */
  void markDataLost() {
    hasLostData = true;
  }

  /** Counts the node as damaged for good, because it may not notice the damage during the run. */
  void markLatentDamage() {
    hasLatentDamage = true;
    allowIoFailures();
  }

  void allowIoFailures() {
    mayFailIo = true;
  }

  /** Returns whether an injected disk fault accounts for {@code exception}. */
  boolean isExpectedFailure(Throwable exception) {
    return mayFailIo
        && Stream.iterate(exception, Objects::nonNull, Throwable::getCause)
            .anyMatch(
                cause -> cause instanceof IOException || cause instanceof MalformedDataException);
  }

  /** Starts the node, unless it is running. */
  void startNode() {
    if (machine.isRunning() || retired) {
      return;
    }
    SimulationLog.recordEvent("node start", this);
    SimulatedProcess process = machine.startProcess();
    try {
      node = StoreNode.start(cluster.createConfig(id).withListenEndpoint(getEndpoint()), process);
    } catch (IOException e) {
      if (!mayFailIo) {
        throw new AssertionError(this + " cannot start: " + e, e);
      }
      restartAfterExit(process);
      return;
    }
    var _ = node.getService().thenAccept(service -> cluster.onServiceStarted(process, service));
    // The node logs the cause of its exit, and the simulation checks every logged exception.
    var _ =
        node.getTermination()
            .whenComplete((_, _) -> scheduler.schedule(0, () -> restartAfterExit(process)));
  }

  void restartGracefully() {
    if (machine.isRunning()) {
      var _ = node.closeAsync();
    }
  }

  void retireNode() {
    retired = true;
    machine.killProcess();
  }

  private void restartAfterExit(SimulatedProcess process) {
    if (process.isAlive()) {
      machine.killProcess();
      scheduler.schedule(scheduler.drawNanos(20, 1000), this::startNode);
    }
  }

  @Override
  public String toString() {
    return machine.getHost();
  }
}

package io.revmirror.systemtests.simulation.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The machines of a run, and the state of the directed links between them. */
public final class SimulatedNetwork {
  private final Scheduler scheduler;
  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final List<LinkFault> faults = new ArrayList<>();
  private final long maxLatencyNanos;
  private final int highWatermarkBytes;
  private final double duplicationProbability;

  /** Affects what any of {@code sources} sends to any of {@code targets}. */
  private record LinkFault(
      List<Machine> sources, List<Machine> targets, boolean blocks, long maxDelayNanos) {
    boolean affectsLink(Machine source, Machine target) {
      return sources.contains(source) && targets.contains(target);
    }
  }

  public SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
    maxLatencyNanos = scheduler.drawNanos(0.1, 10);
    highWatermarkBytes = scheduler.drawElement(List.of(4 << 10, 1 << 20));
    duplicationProbability = scheduler.drawElement(List.of(0.0, 0.01, 0.05));
  }

  public List<Machine> getMachines() {
    return List.copyOf(machines.values());
  }

  /** Drops the packets of one direction. TCP delivers their frames afterward, if still open. */
  public void blockLinks(List<Machine> sources, List<Machine> targets, long durationNanos) {
    addFault(new LinkFault(sources, targets, true, 0), durationNanos);
  }

  public void delayLinks(
      List<Machine> sources, List<Machine> targets, long maxDelayNanos, long durationNanos) {
    addFault(new LinkFault(sources, targets, false, maxDelayNanos), durationNanos);
  }

  /** Breaks about half of the connections of a process, and loses their undelivered frames. */
  public void resetConnections(SimulatedProcess process) {
    for (SimulatedConnection connection : process.sockets.getConnections()) {
      if (scheduler.drawBoolean(0.5)) {
        connection.reset();
      }
    }
  }

  void addMachine(Machine machine) {
    machines.put(machine.getHost(), machine);
  }

  Machine getMachine(String host) {
    return requireNonNull(machines.get(host), host);
  }

  int getHighWatermarkBytes() {
    return highWatermarkBytes;
  }

  boolean drawDuplication() {
    return scheduler.drawBoolean(duplicationProbability);
  }

  boolean canDeliver(Machine source, Machine target) {
    for (LinkFault fault : faults) {
      if (fault.blocks() && fault.affectsLink(source, target)) {
        return false;
      }
    }
    return target.hasPower();
  }

  long drawLatencyNanos(Machine source, Machine target) {
    long boundNanos = maxLatencyNanos;
    for (LinkFault fault : faults) {
      if (fault.affectsLink(source, target)) {
        boundNanos += fault.maxDelayNanos();
      }
    }
    return scheduler.getRandom().nextLong(boundNanos / 4, boundNanos);
  }

  private void addFault(LinkFault fault, long durationNanos) {
    faults.add(fault);
    scheduler.schedule(durationNanos, () -> faults.remove(fault));
  }
}

package io.revmirror.testkit;

import static java.util.Objects.requireNonNull;

import io.revmirror.protocol.Message;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The machines of a run, and the state of the directed links between them. */
public final class SimulatedNetwork {
  private final Scheduler scheduler;
  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final Map<Machine, List<LinkFault>> faultsBySource = new HashMap<>();
  private final long maxLatencyNanos;
  private final int highWatermarkBytes;
  private final double duplicationProbability;
  private SizeModel sizeModel = (_, frameBytes) -> frameBytes;

  /** Gives the size with which a message counts against a bandwidth limit. */
  @FunctionalInterface
  public interface SizeModel {
    int getSizeBytes(Message message, int frameBytes);
  }

  /** Affects what its sources send to any of {@code targets}. */
  private static final class LinkFault {
    List<Machine> targets;
    long endNanos;
    boolean blocks;
    long maxDelayNanos;
    long fixedDelayNanos;
    double lossProbability;
    double nanosPerByte;
    long busyUntilNanos;
  }

  public SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
    maxLatencyNanos = scheduler.drawNanos(0.1, 10);
    highWatermarkBytes = scheduler.drawElement(List.of(4 << 10, 1 << 20));
    duplicationProbability = scheduler.drawElement(List.of(0.0, 0.01, 0.05));
  }

  /** Creates a network with large buffers that duplicates nothing. */
  public SimulatedNetwork(Scheduler scheduler, long meanRoundTripNanos) {
    this.scheduler = scheduler;
    // A packet takes between a quarter of the bound and all of it.
    maxLatencyNanos = meanRoundTripNanos * 4 / 5;
    highWatermarkBytes = 1 << 20;
    duplicationProbability = 0;
  }

  public List<Machine> getMachines() {
    return List.copyOf(machines.values());
  }

  /** Drops the packets of one direction. TCP delivers their frames afterward, if still open. */
  public void blockLinks(List<Machine> sources, List<Machine> targets, long durationNanos) {
    addFault(sources, targets, durationNanos).blocks = true;
  }

  public void delayLinks(
      List<Machine> sources, List<Machine> targets, long maxDelayNanos, long durationNanos) {
    addFault(sources, targets, durationNanos).maxDelayNanos = maxDelayNanos;
  }

  public void addFixedDelay(
      List<Machine> sources, List<Machine> targets, long delayNanos, long durationNanos) {
    addFault(sources, targets, durationNanos).fixedDelayNanos = delayNanos;
  }

  public void addPacketLoss(
      List<Machine> sources, List<Machine> targets, double probability, long durationNanos) {
    addFault(sources, targets, durationNanos).lossProbability = probability;
  }

  /** Sends the packets of all the links through one queue. */
  public void limitBandwidth(
      List<Machine> sources, List<Machine> targets, double bitsPerSecond, long durationNanos) {
    addFault(sources, targets, durationNanos).nanosPerByte = Byte.SIZE * 1e9 / bitsPerSecond;
  }

  public void setSizeModel(SizeModel sizeModel) {
    this.sizeModel = sizeModel;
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

  SizeModel getSizeModel() {
    return sizeModel;
  }

  int getHighWatermarkBytes() {
    return highWatermarkBytes;
  }

  boolean drawDuplication() {
    return scheduler.drawBoolean(duplicationProbability);
  }

  boolean canDeliver(Machine source, Machine target) {
    for (LinkFault fault : getFaults(source)) {
      if (fault.blocks && fault.targets.contains(target)) {
        return false;
      }
    }
    return target.hasPower();
  }

  long drawLatencyNanos(Machine source, Machine target) {
    long boundNanos = maxLatencyNanos;
    long fixedDelayNanos = 0;
    for (LinkFault fault : getFaults(source)) {
      if (fault.targets.contains(target)) {
        boundNanos += fault.maxDelayNanos;
        fixedDelayNanos += fault.fixedDelayNanos;
      }
    }
    return fixedDelayNanos + scheduler.getRandom().nextLong(boundNanos / 4, boundNanos);
  }

  boolean drawLoss(Machine source, Machine target) {
    return getFaults(source).stream()
        .anyMatch(
            fault ->
                fault.lossProbability > 0
                    && fault.targets.contains(target)
                    && scheduler.drawBoolean(fault.lossProbability));
  }

  /** Returns the time at which {@code byteCount} further bytes have been transmitted. */
  long reserveBandwidth(Machine source, Machine target, int byteCount) {
    long transmittedNanos = scheduler.getNowNanos();
    for (LinkFault fault : getFaults(source)) {
      if (fault.nanosPerByte > 0 && fault.targets.contains(target)) {
        fault.busyUntilNanos =
            Math.max(fault.busyUntilNanos, scheduler.getNowNanos())
                + (long) (fault.nanosPerByte * byteCount);
        transmittedNanos =
            Math.max(transmittedNanos, Math.min(fault.busyUntilNanos, fault.endNanos));
      }
    }
    return transmittedNanos;
  }

  private List<LinkFault> getFaults(Machine source) {
    return faultsBySource.computeIfAbsent(source, _ -> new ArrayList<>());
  }

  private LinkFault addFault(List<Machine> sources, List<Machine> targets, long durationNanos) {
    LinkFault fault = new LinkFault();
    fault.targets = targets;
    fault.endNanos = scheduler.getNowNanos() + durationNanos;
    sources.stream().distinct().forEach(source -> getFaults(source).add(fault));
    scheduler.schedule(
        durationNanos, () -> sources.forEach(source -> getFaults(source).remove(fault)));
    return fault;
  }
}

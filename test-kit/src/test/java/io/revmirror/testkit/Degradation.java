package io.revmirror.testkit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.function.ObjLongConsumer;

/** The ways in which a machine is slow without failing. */
public enum Degradation {
  /** What it sends arrives 20 to 200 ms later. */
  OUTPUT_DELAY,
  /** What it receives arrives 20 to 200 ms later. */
  INPUT_DELAY,
  /** 3% of the segments that it sends are lost. */
  PACKET_LOSS,
  /** It sends and receives 1 Mbit/s. */
  NARROW_LINK,
  /** It is paused for 40 of every 50 ms. */
  SUSPENSION,
  /** It is paused for 400 ms of every second. */
  STALLS,
  /** Its worker threads, which do all disk operations, are stalled for 49 of every 50 ms. */
  SLOW_DISK;

  private static final double LOSS_PROBABILITY = 0.03;
  private static final double BITS_PER_SECOND = 1e6;

  public void degradeMachine(Machine machine, long durationNanos) {
    SimulatedNetwork network = machine.network;
    List<Machine> degraded = List.of(machine);
    List<Machine> all = network.getMachines();
    long delayNanos = machine.scheduler.drawNanos(20, 200);
    switch (this) {
      case OUTPUT_DELAY -> network.addFixedDelay(degraded, all, delayNanos, durationNanos);
      case INPUT_DELAY -> network.addFixedDelay(all, degraded, delayNanos, durationNanos);
      case PACKET_LOSS -> network.addPacketLoss(degraded, all, LOSS_PROBABILITY, durationNanos);
      case NARROW_LINK -> {
        network.limitBandwidth(degraded, all, BITS_PER_SECOND, durationNanos);
        network.limitBandwidth(all, degraded, BITS_PER_SECOND, durationNanos);
      }
      case SUSPENSION -> repeatStall(machine, SimulatedProcess::pauseFor, 40, 50, durationNanos);
      case STALLS -> repeatStall(machine, SimulatedProcess::pauseFor, 400, 1000, durationNanos);
      case SLOW_DISK ->
          repeatStall(machine, SimulatedProcess::stallWorkersFor, 49, 50, durationNanos);
    }
  }

  private static void repeatStall(
      Machine machine,
      ObjLongConsumer<SimulatedProcess> stall,
      int stallMillis,
      int periodMillis,
      long durationNanos) {
    for (long offsetNanos = 0;
        offsetNanos < durationNanos;
        offsetNanos += MILLISECONDS.toNanos(periodMillis)) {
      long stallNanos = Math.min(MILLISECONDS.toNanos(stallMillis), durationNanos - offsetNanos);
      machine.scheduler.schedule(
          offsetNanos,
          () -> {
            if (machine.isRunning()) {
              stall.accept(machine.getProcess(), stallNanos);
            }
          });
    }
  }
}

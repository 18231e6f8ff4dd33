package io.revmirror.systemtests.faults.inject;

import io.revmirror.systemtests.faults.testbed.ChildProcess;
import io.revmirror.systemtests.faults.testbed.ProxyNetwork.Partition;
import io.revmirror.systemtests.faults.testbed.ProxyNetwork.Slowdown;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;

/** Faults that make a node or a client slow without stopping it. */
final class SlowMachineFaults {
  private static final double LOSS_PROBABILITY = 0.03;
  private static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

  /** 1 Mbit/s for each connection. */
  private static final Duration BYTE_TRANSMISSION_TIME = Duration.ofNanos(8000);

  private static final Duration STALL_PHASE_DURATION = Duration.ofSeconds(3);

  private SlowMachineFaults() {}

  /** Adds delay, retransmissions or a bandwidth limit to the output or the input of a process. */
  static void degradeLink(FaultContext fault, ChildProcess process) throws InterruptedException {
    Random random = fault.random();
    Set<String> degraded = Set.of(process.getName());
    Set<String> others = fault.getOtherNames(degraded);
    Duration delay = Duration.ofMillis(random.nextInt(20, 200));
    List<IntFunction<Duration>> delayFunctions =
        List.of(
            _ -> delay,
            _ -> random.nextDouble() < LOSS_PROBABILITY ? RETRANSMISSION_TIMEOUT : Duration.ZERO,
            BYTE_TRANSMISSION_TIME::multipliedBy);
    Slowdown slowdown =
        new Slowdown(
            random.nextBoolean()
                ? new Partition(degraded, others, true)
                : new Partition(others, degraded, true),
            delayFunctions.get(random.nextInt(delayFunctions.size())));
    fault.getNetwork().addSlowdown(slowdown);
    try {
      fault.sleepPastStalenessBound();
    } finally {
      fault.getNetwork().removeSlowdown(slowdown);
    }
  }

  /** Pauses a process for 40 of every 50 ms, or for 400 ms of every second. */
  static void stallRepeatedly(FaultContext fault, ChildProcess process)
      throws IOException, InterruptedException {
    boolean hasShortPeriod = fault.random().nextBoolean();
    long endNanos = System.nanoTime() + STALL_PHASE_DURATION.toNanos();
    while (System.nanoTime() - endNanos < 0) {
      process.pause();
      Thread.sleep(hasShortPeriod ? 40 : 400);
      process.resume();
      Thread.sleep(hasShortPeriod ? 10 : 600);
    }
  }
}

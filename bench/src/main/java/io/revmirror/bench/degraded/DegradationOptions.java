package io.revmirror.bench.degraded;

import io.revmirror.bench.coordinator.ScenarioOptions;
import io.revmirror.bench.network.LinkConditions;
import io.revmirror.bench.network.MachineLink;
import io.revmirror.bench.system.Processes;
import io.revmirror.bench.system.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The strength of each {@link Degradation}, and its application to local processes. */
final class DegradationOptions {
  /** One emulated machine. */
  record Machine(ProcessHandle process, MachineLink link) {}

  @Option(
      names = "--delay-ms",
      paramLabel = "MS",
      description = "For delay: added to all that the machine sends.")
  private int delayMillis = 40;

  @Option(
      names = "--loss-percent",
      paramLabel = "P",
      description = "For loss: the share of the machine's segments.")
  private int lossPercent = 3;

  @Option(
      names = "--link-mbit",
      paramLabel = "MBIT",
      description = "For narrow-link: Mbit/s in each direction.")
  private int linkMegabits = 10;

  @Option(
      names = "--sync-delay-ms",
      paramLabel = "MS",
      description = "For slow-disk: added to each sync.")
  private int syncDelayMillis = 50;

  void validateRanges() {
    ScenarioOptions.requireAtLeast("--delay-ms", delayMillis, 0);
    ScenarioOptions.requireAtLeast("--link-mbit", linkMegabits, 1);
    ScenarioOptions.requireAtLeast("--sync-delay-ms", syncDelayMillis, 0);
    if (lossPercent < 0 || lossPercent > 100) {
      throw new IllegalArgumentException(
          "--loss-percent must be between 0 and 100, but is " + lossPercent);
    }
  }

  /** Degrades {@code machines} and blocks until {@code deadlineNanos}, then restores them. */
  void degradeUntil(Degradation fault, List<Machine> machines, SlowDisks disks, long deadlineNanos)
      throws IOException, InterruptedException {
    List<ProcessHandle> processes = machines.stream().map(Machine::process).toList();
    switch (fault) {
      case DELAY ->
          degradeLinks(
              machines, LinkConditions.ofDelay(Duration.ofMillis(delayMillis)), deadlineNanos);
      case LOSS ->
          degradeLinks(machines, LinkConditions.ofLoss(lossPercent / 100.0), deadlineNanos);
      case NARROW_LINK ->
          degradeLinks(machines, LinkConditions.ofBandwidth(linkMegabits * 1e6), deadlineNanos);
      case SUSPENSION ->
          Processes.suspendPeriodically(
              processes, Duration.ofMillis(40), Duration.ofMillis(50), deadlineNanos);
      case STALLS ->
          Processes.suspendPeriodically(
              processes, Duration.ofMillis(400), Duration.ofSeconds(1), deadlineNanos);
      case SLOW_DISK -> {
        disks.setSyncDelay(processes.getFirst(), syncDelayMillis);
        Timing.sleepUntil(deadlineNanos);
        disks.setSyncDelay(processes.getFirst(), 0);
      }
      case EXTERNAL ->
          throw new IllegalArgumentException("the fault " + fault + " is not injected here");
    }
  }

  private static void degradeLinks(
      List<Machine> machines, LinkConditions conditions, long deadlineNanos)
      throws InterruptedException {
    machines.forEach(machine -> machine.link().setConditions(conditions));
    Timing.sleepUntil(deadlineNanos);
    machines.forEach(machine -> machine.link().setConditions(LinkConditions.HEALTHY));
  }
}

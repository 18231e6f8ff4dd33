package io.revmirror.bench.coordinator;

import io.revmirror.bench.driver.TargetCluster;
import io.revmirror.bench.system.Processes;
import io.revmirror.bench.worker.Phase;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The CPU use of each local store node in the measured part of a phase, and its resident memory at
 * the end. A node that did not run throughout has NaN; a remote store has no nodes.
 */
public record StoreUsage(double[] cpuCores, double[] residentMegabytes) {
  static StoreUsage measureUsage(Optional<TargetCluster> cluster, Phase phase)
      throws IOException, InterruptedException {
    phase.sleepUntil(phase.warmUpNanos());
    List<Optional<ProcessHandle>> nodes =
        cluster.stream()
            .flatMap(
                local ->
                    IntStream.rangeClosed(1, local.getNodeCount()).mapToObj(local::findProcess))
            .toList();
    long[] initialCpuNanos =
        nodes.stream().mapToLong(node -> node.map(Processes::getCpuNanos).orElse(0L)).toArray();
    phase.sleepUntil(phase.durationNanos());
    StoreUsage usage = new StoreUsage(new double[nodes.size()], new double[nodes.size()]);
    for (int index = 0; index < nodes.size(); index++) {
      ProcessHandle node = nodes.get(index).filter(ProcessHandle::isAlive).orElse(null);
      usage.cpuCores[index] =
          node == null
              ? Double.NaN
              : phase.toCores(Processes.getCpuNanos(node) - initialCpuNanos[index]);
      usage.residentMegabytes[index] =
          node == null ? Double.NaN : Processes.readResidentMemory(node).currentBytes() / 1e6;
    }
    return usage;
  }
}

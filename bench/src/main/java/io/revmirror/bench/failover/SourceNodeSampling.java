package io.revmirror.bench.failover;

import io.revmirror.bench.driver.revmirror.RevmirrorMirror;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.system.Timing;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.WorkerResult;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.bench.worker.Workload;
import io.revmirror.client.Mirror;
import java.util.List;

/** Records which node each mirror follows before a fault, and again just before its repair. */
public record SourceNodeSampling() implements Workload {
  private static final String SOURCE_NODE_IDS = "sourceNodeIds";

  @Override
  public List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder) {
    if (worker.getSetup().role() != WorkerRole.PARTIAL_PROCESS
        && worker.getClient() instanceof RevmirrorMirror mirror) {
      return List.of(() -> sampleSourceNodes(mirror.getClient(), recorder));
    }
    return List.of();
  }

  private static void sampleSourceNodes(Mirror mirror, PhaseRecorder recorder)
      throws InterruptedException {
    Phase phase = recorder.getPhase();
    phase.sleepUntil(phase.warmUpNanos());
    int initialNodeId = mirror.getStatistics().sourceNodeId();
    phase.sleepUntil(phase.warmUpNanos() + 2 * Timing.NANOS_PER_SECOND * phase.getThirdSeconds());
    recorder.putValues(SOURCE_NODE_IDS, initialNodeId, mirror.getStatistics().sourceNodeId());
  }

  static boolean hasKeptSourceNode(WorkerResult mirror) {
    long[] nodeIds = mirror.values().get(SOURCE_NODE_IDS);
    return nodeIds != null && nodeIds[0] == nodeIds[1];
  }
}

package io.revmirror.bench.deploy;

import io.revmirror.bench.driver.revmirror.RevmirrorMirror;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.bench.worker.Workload;
import java.util.List;

/** Records when each mirror process had load, and what a restarted one has downloaded. */
public record RestartSampling() implements Workload {
  static final String LOAD_NANOS = "loadNanos";

  /** Only a restarted process has this measurement. */
  static final String SNAPSHOT_BYTES = "restartSnapshotBytes";

  @Override
  public List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder) {
    if (worker.getSetup().role() == WorkerRole.MIRROR) {
      Phase phase = recorder.getPhase();
      recorder.putValues(LOAD_NANOS, phase.durationNanos() - phase.joinNanos());
      if (phase.joinNanos() > 0) {
        RevmirrorMirror mirror = (RevmirrorMirror) worker.getMirror();
        recorder.putValues(SNAPSHOT_BYTES, mirror.getClient().getStatistics().snapshotBytes());
      }
    }
    return List.of();
  }
}

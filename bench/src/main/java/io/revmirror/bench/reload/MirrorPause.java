package io.revmirror.bench.reload;

import io.revmirror.bench.coordinator.Coordinator;
import io.revmirror.bench.fleet.RevisionTimeline;
import io.revmirror.bench.system.Processes;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.WorkerResult;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.client.admin.AdminClient;
import java.time.Duration;
import java.util.List;

/**
 * Pauses mirrors when measurement starts, compacts the history that they miss, and resumes them.
 */
final class MirrorPause implements Coordinator.PhaseAction {
  static final Duration COMPACTION_TIMEOUT = Duration.ofMinutes(10);

  private final Coordinator coordinator;
  private final AdminClient admin;
  private final Duration pause;
  private volatile long pausedRevision;
  private volatile long compactedRevision;
  private volatile long resumeOffsetNanos;

  MirrorPause(Coordinator coordinator, AdminClient admin, Duration pause) {
    this.coordinator = coordinator;
    this.admin = admin;
    this.pause = pause;
  }

  @Override
  public void runDuring(Phase phase) throws Exception {
    List<ProcessHandle> mirrors = coordinator.getLocalProcesses(WorkerRole.PAUSED_MIRROR);
    phase.sleepUntil(phase.warmUpNanos());
    for (ProcessHandle mirror : mirrors) {
      Processes.pauseProcess(mirror);
    }
    pausedRevision = coordinator.getStore().writer().readStoreRevision();
    phase.sleepUntil(phase.warmUpNanos() + pause.toNanos());
    compactedRevision = admin.compact(COMPACTION_TIMEOUT).get();
    resumeOffsetNanos = phase.getElapsedNanos();
    for (ProcessHandle mirror : mirrors) {
      Processes.resumeProcess(mirror);
    }
  }

  long getMissedRevisionCount() {
    return compactedRevision - pausedRevision;
  }

  /**
   * Returns the interval from the resumption until {@code mirror} showed the compacted revision.
   */
  LoadInterval getLoadInterval(WorkerResult mirror) {
    return new LoadInterval(
        resumeOffsetNanos, RevisionTimeline.fromResult(mirror).getVisibleNanos(compactedRevision));
  }
}

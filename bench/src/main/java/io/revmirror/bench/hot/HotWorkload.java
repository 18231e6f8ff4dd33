package io.revmirror.bench.hot;

import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.bench.worker.Workload;
import java.util.List;

/**
 * Transactions on hot entries of the index of devices by owner.
 *
 * @param readModifyWriteRate transactions a second, in the whole fleet, that read a hot entry
 * @param writeRate guarded or blind writes a second, for the cases that have them
 */
public record HotWorkload(HotCase hotCase, int readModifyWriteRate, int writeRate)
    implements Workload {
  static final String HOT_SERIES = "hot";
  static final String BLIND_SERIES = "blind";

  @Override
  public List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder) {
    HotLoad load = new HotLoad(worker, recorder, hotCase);
    WorkerRole role = worker.getSetup().role();
    if (role == WorkerRole.MIRROR) {
      return hotCase == HotCase.GUARDED
          ? List.of(() -> load.submitGuardedWrites(writeRate))
          : List.of(() -> load.submitReadModifyWrites(readModifyWriteRate));
    }
    return role == WorkerRole.DIRECT_WRITER && hotCase == HotCase.BLIND_WRITERS
        ? List.of(() -> load.submitBlindWrites(writeRate))
        : List.of();
  }
}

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
public record HotWorkload(HotCase hotCase, HotEntry entry, int readModifyWriteRate, int writeRate)
    implements Workload {
  static final String HOT_SERIES = "hot";
  static final String BLIND_SERIES = "blind";
  static final String SLOW_SERIES = "slow";

  @Override
  public List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder) {
    HotLoad load = new HotLoad(worker, recorder, hotCase, entry);
    if (worker.getSetup().role() == WorkerRole.DIRECT_WRITER) {
      return hotCase == HotCase.BLIND_WRITERS
          ? List.of(load::fillEntries, () -> load.submitBlindWrites(writeRate))
          : List.of(load::fillEntries);
    }
    if (hotCase == HotCase.GUARDED) {
      return List.of(() -> load.submitGuardedWrites(writeRate));
    }
    Tasks.Task readModifyWrites = () -> load.submitReadModifyWrites(readModifyWriteRate);
    return hotCase == HotCase.SLOW_BODY && worker.getSetup().roleIndex() == 0
        ? List.of(readModifyWrites, load::submitSlowBodies)
        : List.of(readModifyWrites);
  }
}

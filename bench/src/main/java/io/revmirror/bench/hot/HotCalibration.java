package io.revmirror.bench.hot;

import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.bench.worker.Workload;
import java.util.List;

/** Hot transactions one at a time, so that none waits for another however slow the network is. */
public record HotCalibration(HotEntry entry) implements Workload {
  @Override
  public List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder) {
    HotLoad load = new HotLoad(worker, recorder, HotCase.LIGHT, entry);
    return List.of(
        worker.getSetup().role() == WorkerRole.MIRROR ? load::submitInTurn : load::fillEntries);
  }
}

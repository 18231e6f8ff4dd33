package io.revmirror.bench.worker;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.revmirror.bench.system.Tasks;
import java.util.List;

/** The parameters of a load, sent to every worker. Implementations are records. */
@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS)
public interface Workload {
  /**
   * Returns the tasks of {@code worker} in this load, possibly none. Each gets a thread and starts
   * at the start of the phase; the phase ends when all tasks and their commits have ended.
   */
  List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder);
}

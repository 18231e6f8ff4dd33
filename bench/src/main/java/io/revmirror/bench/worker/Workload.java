package io.revmirror.bench.worker;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.revmirror.bench.bulk.BulkTable;
import io.revmirror.bench.failover.SourceNodeSampling;
import io.revmirror.bench.fleet.BarrierWorkload;
import io.revmirror.bench.fleet.FleetWorkload;
import io.revmirror.bench.heavy.HeavyWorkload;
import io.revmirror.bench.hot.HotCalibration;
import io.revmirror.bench.hot.HotWorkload;
import io.revmirror.bench.reload.ReloadWorkload;
import io.revmirror.bench.system.Tasks;
import java.util.List;

/**
 * The parameters of a load, sent to every worker. Implementations are records, and only those
 * listed here can be decoded.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(FleetWorkload.class),
  @JsonSubTypes.Type(BarrierWorkload.class),
  @JsonSubTypes.Type(HotWorkload.class),
  @JsonSubTypes.Type(HotCalibration.class),
  @JsonSubTypes.Type(BulkTable.class),
  @JsonSubTypes.Type(HeavyWorkload.class),
  @JsonSubTypes.Type(SourceNodeSampling.class),
  @JsonSubTypes.Type(ReloadWorkload.class),
})
public interface Workload {
  /**
   * Returns the tasks of {@code worker} in this load, possibly none. Each gets a thread and starts
   * at the start of the phase; the phase ends when all tasks and their commits have ended.
   */
  List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder);
}

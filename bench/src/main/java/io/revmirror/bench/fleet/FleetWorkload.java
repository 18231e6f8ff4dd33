package io.revmirror.bench.fleet;

import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.Workload;
import java.util.List;

/**
 * The load of the main job; other scenarios run it as their background.
 *
 * @param transactionRate transactions a second in the whole fleet
 * @param readRate reads a second in each mirror
 */
public record FleetWorkload(int transactionRate, int readRate, Burst burst) implements Workload {
  public static final String TRANSACTION_SERIES = "transactions";
  static final String DIRECT_WRITE_SERIES = "directWrites";

  public FleetWorkload(int transactionRate, int readRate) {
    this(transactionRate, readRate, Burst.NONE);
  }

  @Override
  public List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder) {
    return switch (worker.getSetup().role()) {
      case MIRROR -> {
        ReadLoad reads = new ReadLoad(worker, recorder, readRate);
        TransactionLoad transactions =
            new TransactionLoad(worker, recorder, transactionRate, burst);
        yield List.of(
            reads::issueReads,
            transactions::submitTransactions,
            transactions::submitRacedTransactions,
            () -> EchoLoad.timeRoundTrips(worker, recorder),
            () -> TraceSamples.recordTraces(worker, recorder));
      }
      case DIRECT_WRITER -> {
        DirectWriteLoad writes = new DirectWriteLoad(worker, recorder, transactionRate, burst);
        yield List.of(writes::submitWrites, writes::submitRacingWrites);
      }
      case PARTIAL_PROCESS -> {
        PartialLoad load = new PartialLoad(worker, recorder);
        yield List.of(load::issueReads, load::submitTransactions, load::recordStatistics);
      }
      case PASSIVE_MIRROR, PAUSED_MIRROR, HEAVY_CLIENT, COLD_MIRROR -> List.of();
    };
  }
}

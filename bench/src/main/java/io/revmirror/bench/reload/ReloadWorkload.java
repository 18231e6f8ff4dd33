package io.revmirror.bench.reload;

import io.revmirror.bench.driver.revmirror.RevmirrorMirror;
import io.revmirror.bench.fleet.ReadLoad;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.worker.Phase;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.Workload;
import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorBuilder;
import io.revmirror.client.MirrorStatistics;
import io.revmirror.protocol.Endpoint;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of the mirrors that start or reload. A cold mirror closes any copy that it has during
 * the warm-up and connects when measurement starts. Both kinds issue checked reads whenever they
 * serve.
 *
 * @param usesCache whether cold mirrors have a cache directory
 * @param peerBasePort the peer port of the first cold mirror; 0 for free ports, null for no peers
 */
public record ReloadWorkload(int readRate, boolean usesCache, @Nullable Integer peerBasePort)
    implements Workload {
  static final String CONNECT_OFFSET_NANOS = "connectOffsetNanos";
  static final String CLOSE_NANOS = "closeNanos";
  static final String SNAPSHOT_BYTES = "snapshotBytes";

  @Override
  public List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder) {
    return switch (worker.getSetup().role()) {
      case COLD_MIRROR -> List.of(() -> restartMirror(worker, recorder));
      case PAUSED_MIRROR ->
          List.of(() -> issueReads(worker, recorder, getStatistics(worker).snapshotBytes()));
      case DIRECT_WRITER, HEAVY_CLIENT, MIRROR, PASSIVE_MIRROR, PARTIAL_PROCESS -> List.of();
    };
  }

  private void restartMirror(Worker worker, PhaseRecorder recorder) throws Exception {
    Phase phase = recorder.getPhase();
    long closeStartNanos = phase.getElapsedNanos();
    worker.closeClient();
    recorder.putValues(CLOSE_NANOS, phase.getElapsedNanos() - closeStartNanos);
    phase.sleepUntil(phase.warmUpNanos());
    recorder.putValues(CONNECT_OFFSET_NANOS, phase.getElapsedNanos());
    worker.setMirror(new RevmirrorMirror(connectMirror(worker)));
    issueReads(worker, recorder, 0);
  }

  private Mirror connectMirror(Worker worker) {
    int roleIndex = worker.getSetup().roleIndex();
    MirrorBuilder builder = worker.createMirrorBuilder();
    if (usesCache) {
      builder.cacheDirectory(Path.of(System.getProperty("java.io.tmpdir"), "cache-" + roleIndex));
    }
    if (peerBasePort != null) {
      int port = peerBasePort == 0 ? 0 : peerBasePort + roleIndex;
      builder.peerListenAddress(new Endpoint(worker.getLocalHost(), port).toString());
    }
    return builder.connect();
  }

  private void issueReads(Worker worker, PhaseRecorder recorder, long initialSnapshotBytes)
      throws Exception {
    new ReadLoad(worker, recorder, readRate).issueReads();
    recorder.putValues(
        SNAPSHOT_BYTES, getStatistics(worker).snapshotBytes() - initialSnapshotBytes);
  }

  private static MirrorStatistics getStatistics(Worker worker) {
    return ((RevmirrorMirror) worker.getMirror()).getClient().getStatistics();
  }
}

package io.revmirror.server.storage;

import static java.util.concurrent.TimeUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.internal.peer.PeerServer;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.snapshot.ChunkReply;
import io.revmirror.protocol.transfer.BandwidthBudget;
import io.revmirror.protocol.transfer.DownloadOptions;
import io.revmirror.protocol.transfer.FileSink;
import io.revmirror.protocol.transfer.SnapshotDownload;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.snapshot.CheckpointStore;
import io.revmirror.server.snapshot.SnapshotService;
import io.revmirror.server.snapshot.SyntheticCheckpoint;
import io.revmirror.server.stream.RetentionHolds;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.Scheduler.TaskDelays;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Sixty mirrors download a snapshot at once, in simulated time. Sizes and rates are scaled down
 * 10,000-fold from 600 chunks of 1 MB, links of 215 MB/s and a budget of 100 MB/s per node.
 */
class ReloadStormTest {
  private static final int MIRROR_COUNT = 60;
  private static final int FOLLOWER_COUNT = 4;
  private static final int CHUNK_COUNT = 600;
  private static final int CHUNK_BYTES = 100;
  private static final double SNAPSHOT_BYTES = CHUNK_COUNT * CHUNK_BYTES;
  private static final long LINK_BYTES_PER_SECOND = 21_500;
  private static final long BUDGET_BYTES_PER_SECOND = 10_000;
  private static final double SECONDS_WITHOUT_PEERS =
      MIRROR_COUNT * SNAPSHOT_BYTES / (FOLLOWER_COUNT * BUDGET_BYTES_PER_SECOND);

  enum PeerFault {
    NONE,
    DEAD,
    SLOW,
    VERY_SLOW,
    CORRUPTING,
    FULL_SPOOL_DISK
  }

  private record TestMirror(Machine machine, CompletableFuture<SnapshotManifest> result) {}

  private final Scheduler scheduler = new Scheduler(1, TaskDelays.NEGLIGIBLE);
  private final SimulatedNetwork network =
      new SimulatedNetwork(scheduler, TestNode.ROUND_TRIP_NANOS);
  private final Map<Endpoint, SnapshotService> services = new LinkedHashMap<>();
  private final List<Machine> machines = new ArrayList<>();
  private final List<TestMirror> mirrors = new ArrayList<>();
  private SnapshotService leader;

  @BeforeEach
  void startNodes() throws Exception {
    // Other messages are not scaled down, so they must not count.
    network.setSizeModel(
        (message, _) -> message instanceof ChunkReply chunk ? chunk.bytes().length : 0);
    for (int nodeId = 1; nodeId <= FOLLOWER_COUNT; nodeId++) {
      startService(nodeId);
    }
    leader = startService(FOLLOWER_COUNT + 1);
    leader.setLeader(true);
  }

  @Test
  void withoutPeersTheBudgetIsFullyUsedAndHalfFinishInHalfTheTime() {
    startMirrors(false, 1);

    scheduler.runForMillis((long) (SECONDS_WITHOUT_PEERS * 550));
    assertThat(mirrors.stream().filter(mirror -> mirror.result().isDone()).count())
        .isGreaterThanOrEqualTo(MIRROR_COUNT / 2);

    assertThat(runUntilLoaded())
        .isBetween(0.99 * SECONDS_WITHOUT_PEERS, 1.1 * SECONDS_WITHOUT_PEERS);
    assertThat(getStoreCopyCount()).isEqualTo(MIRROR_COUNT);
  }

  @ParameterizedTest
  @EnumSource
  void faultyPeersCostOnlyTime(PeerFault fault) {
    startMirrors(true, 1);
    scheduler.runForMillis(500);
    List<TestMirror> healthyMirrors = new ArrayList<>(mirrors);
    for (int index = MIRROR_COUNT - 10; index >= 0; index -= 10) {
      injectFault(healthyMirrors.remove(index), fault);
    }

    healthyMirrors.forEach(mirror -> scheduler.runUntilDone(mirror.result()));
    assertThat(scheduler.getNowNanos() / 1e9)
        .isLessThan(2.5 * SNAPSHOT_BYTES / LINK_BYTES_PER_SECOND);
    assertThat(runUntilLoaded()).isLessThan(SECONDS_WITHOUT_PEERS / 4);
    assertThat(getStoreCopyCount()).isBetween(1.0, 4.0);
  }

  @Test
  void mirrorsThatHaveFinishedServeLaterOnes() {
    startMirrors(true, 5000);

    runUntilLoaded();

    assertThat(getStoreCopyCount()).isEqualTo(1);
  }

  private void injectFault(TestMirror mirror, PeerFault fault) {
    switch (fault) {
      case NONE -> {}
      case DEAD -> {
        mirror.machine().getProcess().pauseForever();
        mirrors.remove(mirror);
      }
      case SLOW -> limitUplink(mirror.machine(), LINK_BYTES_PER_SECOND / 4);
      case VERY_SLOW -> limitUplink(mirror.machine(), LINK_BYTES_PER_SECOND / 100);
      case CORRUPTING -> mirror.machine().getProcess().setSendInterceptor(this::corruptChunk);
      case FULL_SPOOL_DISK -> mirror.machine().getDisk().setCapacityBytes(0);
    }
  }

  private Message corruptChunk(Message message) {
    return message instanceof ChunkReply ? new ChunkReply(new byte[CHUNK_BYTES]) : message;
  }

  private void limitUplink(Machine machine, long bytesPerSecond) {
    network.limitBandwidth(
        List.of(machine), machines, (double) Byte.SIZE * bytesPerSecond, DAYS.toNanos(1));
  }

  private Machine createMachine(String host) {
    Machine machine = new Machine(host, scheduler, network);
    machines.add(machine);
    limitUplink(machine, LINK_BYTES_PER_SECOND);
    return machine;
  }

  /** Returns the simulated seconds until the last mirror has verified all chunks. */
  private double runUntilLoaded() {
    mirrors.forEach(mirror -> scheduler.runUntilDone(mirror.result()));
    assertThat(leader.getServedBytes()).isZero();
    return scheduler.getNowNanos() / 1e9;
  }

  private double getStoreCopyCount() {
    return services.values().stream().mapToLong(SnapshotService::getServedBytes).sum()
        / SNAPSHOT_BYTES;
  }

  private SnapshotService startService(int nodeId) throws Exception {
    SimulatedProcess process = createMachine("store" + nodeId).startProcess();
    CheckpointStore store =
        new CheckpointStore(
            DataDirectory.open(
                process.getDisk(),
                Path.of("/data"),
                new NodeIdentity(TestNode.CLUSTER_ID, nodeId)));
    SyntheticCheckpoint.writeCheckpoint(store, CHUNK_COUNT, CHUNK_BYTES);
    EventLoop loop = process.createEventLoop("loop");
    SnapshotService service =
        new SnapshotService(
            process,
            store,
            new RetentionHolds(process::nanoTime),
            loop,
            process.createWorkerPool("worker", 1),
            new BandwidthBudget(
                process::nanoTime, BUDGET_BYTES_PER_SECOND, BUDGET_BYTES_PER_SECOND),
            () -> {});
    Endpoint endpoint = new Endpoint("store" + nodeId, 7400);
    process.getNetwork().listen(endpoint, List.of(loop), _ -> TestNode.createHandler(service));
    services.put(endpoint, service);
    return service;
  }

  private void startMirrors(boolean usesPeers, long intervalMillis) {
    for (int port = 1; port <= MIRROR_COUNT; port++) {
      Machine machine = createMachine("mirror" + port);
      SimulatedDisk outputDisk = new SimulatedDisk(0);
      outputDisk.createDirectories(Path.of("/"));
      Endpoint endpoint = new Endpoint(machine.getHost(), port);
      SimulatedProcess process = machine.startProcess();
      PeerServer server = PeerServer.start(process, endpoint, Path.of("/spool"), _ -> null);
      DownloadOptions options =
          new DownloadOptions(
              List.copyOf(services.keySet()),
              Hello.forClient(null, "mirror"),
              0,
              0,
              usesPeers ? port : 0);
      EventLoop loop = process.createEventLoop("loop");
      SnapshotDownload<SnapshotManifest> download =
          SnapshotDownload.start(
              process,
              loop,
              process.createWorkerPool("worker", 1),
              options,
              server.shareChunks(
                  manifest -> new FileSink(outputDisk, Path.of("/snapshot"), manifest)));
      mirrors.add(new TestMirror(machine, download.getResult()));
      scheduler.runForMillis(intervalMillis);
    }
  }
}

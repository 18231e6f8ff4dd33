package io.revmirror.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.engine.Engine;
import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.cluster.Welcome;
import io.revmirror.protocol.runtime.ConnectionHandler;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.snapshot.SnapshotRequest;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.raft.model.HardState;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogWrite;
import io.revmirror.raft.model.Marker;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.RecoveredState;
import io.revmirror.raft.model.SnapshotMetadata;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.snapshot.LoadedCheckpoint;
import io.revmirror.server.snapshot.SnapshotService;
import io.revmirror.server.stream.Subscription;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Drives a {@link NodeStorage} as the consensus core and the state machine would. */
final class TestNode implements StorageListener, AutoCloseable {
  static final long ROUND_TRIP_NANOS = 1000;
  static final UUID CLUSTER_ID = new UUID(1, 2);
  static final Membership MEMBERSHIP = Membership.of(List.of(new Member(1, "store1:7400", true)));
  private static final StorageConfig DEFAULT_CONFIG = StorageConfig.createDefault(Path.of("/data"));
  static final StorageConfig SMALL_CONFIG =
      new StorageConfig(
          DEFAULT_CONFIG.dataDirectory(),
          DEFAULT_CONFIG.markerDirectory(),
          /* segmentBytes= */ 4096,
          /* maxHistoryBytes= */ 16_384,
          /* feedBufferBytes= */ 1024,
          DEFAULT_CONFIG.snapshotBytesPerSecond());

  final SimulatedDisk disk;
  final NodeIdentity identity;
  final Endpoint endpoint;
  private final Scheduler scheduler;
  private final Machine machine;
  private final TestHistory history;
  StorageConfig config;
  SimulatedProcess environment;
  NodeStorage storage;
  RecoveredState recovered;
  Throwable failure;
  byte[] stateAttachment = {42};

  /** The marker of the last write that was reported as persisted. */
  Marker acknowledged = new Marker(1, 1, 0, TestHistory.getPosition(1));

  private final List<Marker> markersBySequence = new ArrayList<>();
  private EventLoop clientLoop;
  private Engine engine;
  private long term;

  TestNode(
      int nodeId,
      Scheduler scheduler,
      SimulatedNetwork network,
      TestHistory history,
      StorageConfig config)
      throws IOException {
    this.scheduler = scheduler;
    this.history = history;
    this.config = config;
    machine = new Machine("store" + nodeId, scheduler, network);
    disk = machine.getDisk();
    identity = new NodeIdentity(CLUSTER_ID, nodeId);
    endpoint = new Endpoint(machine.getHost(), 7400);
    StorageFormat.formatDirectory(config, disk, identity, MEMBERSHIP);
    start();
  }

  void start() throws IOException {
    environment = machine.startProcess();
    environment.allowDirectCalls();
    clientLoop = environment.createEventLoop("client");
    failure = null;
    NodeStorage.Opened opened =
        scheduler.runUntilDone(
            NodeStorage.open(
                config,
                environment,
                identity,
                endpoint,
                environment.createEventLoop("core"),
                this));
    storage = opened.storage();
    recovered = opened.raftState();
    engine = opened.checkpoint().engine();
    term = recovered.hardState().term();
    environment
        .getNetwork()
        .listen(endpoint, List.of(clientLoop), _ -> createHandler(storage.getSnapshotService()));
  }

  /** Kills the process without closing its connections. */
  @Override
  public void close() {
    environment.pauseForever();
    disk.crashProcess();
    engine.close();
  }

  void restart() throws IOException {
    close();
    start();
  }

  long getRevision() {
    return engine.getRevision();
  }

  long getDataBytes() {
    return engine.getWriterView().getDataBytes();
  }

  long computeDigest() {
    return engine.getWriterView().recomputeDigest();
  }

  /** Writes and applies the history up to {@code revision}, with one sync for each entry. */
  void commitThrough(long revision) {
    while (getRevision() < revision) {
      writeEntry(history.getEntry(getRevision() + 1));
      applyThrough(getRevision() + 1);
      scheduler.runForMillis(1);
    }
  }

  void writeEntry(LogEntry entry) {
    submitWrite(entry.getPosition(), null, List.of(entry));
  }

  void applyThrough(long revision) {
    for (ChangeBatch batch : history.getBatches(getRevision(), revision)) {
      engine.apply(batch);
      engine.publish();
      storage.getFeed().appendBatch(batch);
    }
  }

  /** Starts a checkpoint, and runs long enough for it and for the next round of deletions. */
  void writeCheckpoint(boolean compactHistory) {
    var _ = startCheckpoint(compactHistory);
    scheduler.runForMillis(2000);
  }

  CompletableFuture<Void> startCheckpoint(boolean compactHistory) {
    SnapshotMetadata metadata =
        new SnapshotMetadata(TestHistory.getPosition(getRevision()), MEMBERSHIP);
    return storage.writeCheckpoint(
        engine.openView(), metadata, () -> stateAttachment, compactHistory);
  }

  void installCheckpointOf(TestNode source) {
    LoadedCheckpoint checkpoint =
        scheduler.runUntilDone(
            storage.downloadCheckpoint(List.of(source.endpoint), getRevision() + 1));
    assertThat(Arrays.mismatch(checkpoint.stateAttachment(), source.stateAttachment)).isEqualTo(-1);
    engine.close();
    engine = checkpoint.engine();
    storage.getFeed().reset(getRevision(), history.getHistoryHash(getRevision()));
    LogPosition position = checkpoint.metadata().position();
    submitWrite(position, position, List.of());
  }

  TestConnection createConnection() {
    return new TestConnection(clientLoop);
  }

  Subscription subscribe(TestConnection connection, long revision) {
    Subscription subscription =
        storage
            .getFeed()
            .subscribe(
                connection,
                1,
                new Subscribe(revision, history.getHistoryHash(revision), Subscribe.Mode.REPLICA),
                () -> true);
    scheduler.runForMillis(100);
    return subscription;
  }

  List<ChangeBatch> scanHistory() {
    List<ChangeBatch> batches = new ArrayList<>();
    scheduler.runUntilDone(storage.getFeed().scan(0, getRevision(), batches::add));
    return batches;
  }

  List<Path> listFiles(String prefix) {
    return disk.listFiles().stream()
        .filter(path -> path.getFileName().toString().startsWith(prefix))
        .toList();
  }

  @Override
  public void onPersisted(long sequence) {
    acknowledged = markersBySequence.get((int) sequence);
  }

  @Override
  public void onCompactLog(long index) {
    assertThat(index).isLessThanOrEqualTo(getRevision());
  }

  @Override
  public void onCheckpointNeeded() {
    var _ = startCheckpoint(false);
  }

  @Override
  public void onFailure(Throwable error) {
    failure = error;
  }

  static ConnectionHandler createHandler(SnapshotService service) {
    return (connection, requestId, message) -> {
      if (message instanceof SnapshotRequest request) {
        service.handleRequest(connection, requestId, request, () -> null);
      } else {
        connection.send(requestId, new Welcome(CLUSTER_ID, 1, new Topology(0, 0, List.of())));
      }
    };
  }

  private void submitWrite(
      LogPosition lastPosition, LogPosition resetPosition, List<LogEntry> entries) {
    HardState hardState =
        lastPosition.term() > term ? new HardState(lastPosition.term(), 0, false) : null;
    term = Math.max(term, lastPosition.term());
    Marker marker = new Marker(1, term, 0, lastPosition);
    storage.write(
        new LogWrite(markersBySequence.size(), null, hardState, resetPosition, entries, marker));
    markersBySequence.add(marker);
  }
}

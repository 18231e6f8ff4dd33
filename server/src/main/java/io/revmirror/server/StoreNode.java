package io.revmirror.server;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.revmirror.engine.disk.Disk;
import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.engine.disk.SnapshotFile;
import io.revmirror.engine.snapshot.ZstdLibrary;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Listener;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.protocol.snapshot.BackupAttachment;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.admin.AdminService;
import io.revmirror.server.consensus.CoreLoop;
import io.revmirror.server.consensus.NodeContext;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.consensus.RaftHandle;
import io.revmirror.server.consensus.StorageEvents;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.disk.NodeIdentity;
import io.revmirror.server.scheduler.FairExecutor;
import io.revmirror.server.service.ClientRegistry;
import io.revmirror.server.service.ConnectionAcceptor;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.state.ReplicatedState;
import io.revmirror.server.storage.NodeStorage;
import io.revmirror.server.storage.StorageFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node of the store. All methods are thread-safe.
 *
 * <p>{@link #start} binds the port and returns. The node then learns the cluster id if its data
 * directory is empty, recovers its storage, and only then accepts handshakes. It stops for good on
 * a storage failure or an exception on its core loop, because its state could then be wrong.
 */
public final class StoreNode implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreNode.class);
  private static final int READ_THREAD_COUNT = 3;

  private final NodeConfig config;
  private final Environment environment;
  private final CoreLoop coreLoop;
  private final List<EventLoop> clientLoops;
  private final WorkerPool adminWorker;
  private final WorkerPool readWorkers;
  private final ConnectionAcceptor acceptor;
  private final CompletableFuture<StoreService> serviceFuture = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
  private volatile @Nullable Listener listener;
  private volatile @Nullable CompletableFuture<NodeStorage.Opened> storageFuture;
  private @Nullable RaftDriver driver;
  private volatile @Nullable RaftHandle raft;

  private StoreNode(NodeConfig config, Environment environment) {
    this.config = config;
    this.environment = environment;
    String threadPrefix = "node-" + config.nodeId();
    coreLoop =
        new CoreLoop(
            environment.createPollingEventLoop(threadPrefix + "-core"),
            environment::nanoTime,
            this::stop);
    clientLoops =
        IntStream.range(0, config.clientLoopCount())
            .mapToObj(index -> environment.createEventLoop(threadPrefix + "-client-" + index))
            .toList();
    adminWorker = environment.createWorkerPool(threadPrefix + "-admin", 1);
    readWorkers = environment.createWorkerPool(threadPrefix + "-read", READ_THREAD_COUNT);
    acceptor = new ConnectionAcceptor(config.nodeId());
  }

  /**
   * Makes the data directory a founding member of a new cluster. Every founding member must be
   * formatted with the same members and {@code clusterId}.
   */
  public static void format(NodeConfig config, Disk disk, UUID clusterId) throws IOException {
    StorageFormat.formatDirectory(
        config.storage(),
        disk,
        new NodeIdentity(clusterId, config.nodeId()),
        createFoundingMembership(config));
  }

  /**
   * Like {@link #format}, but the new cluster starts with the content, the revoked identities and
   * the skipped revisions of {@code backupFile}.
   *
   * @param clusterId from {@link RestoredClusterId#generateId}
   * @return the first revision of the new cluster
   */
  public static long restore(NodeConfig config, Disk disk, UUID clusterId, Path backupFile)
      throws IOException {
    ZstdLibrary.requireLoaded();
    long firstRevision;
    RevokedIdentities revocations;
    List<SkippedRange> skippedRanges;
    try (SnapshotFile backup = SnapshotFile.open(disk, backupFile)) {
      firstRevision = RestoredClusterId.getFirstRevision(clusterId, backup.getManifest());
      skippedRanges = RestoredRanges.listRanges(backup.getManifest(), firstRevision);
      revocations =
          requireNonNullElse(
              BackupAttachment.decode(backup.getManifest()).revocations(), RevokedIdentities.NONE);
    }
    StorageFormat.restoreDirectory(
        config.storage(),
        disk,
        new NodeIdentity(clusterId, config.nodeId()),
        createFoundingMembership(config).withRevokedNames(revocations.names()),
        backupFile,
        firstRevision,
        ReplicatedState.createRestoredAttachment(skippedRanges),
        owner ->
            owner.nodeId() == config.nodeId()
                && RestoredClusterId.hasSameBackup(owner.clusterId(), clusterId));
    return firstRevision;
  }

  public static boolean isFormatted(NodeConfig config, Disk disk) throws IOException {
    return DataDirectory.isUsed(disk, config.storage().dataDirectory());
  }

  /**
   * Starts a node. The caller closes {@code environment} after the node has terminated.
   *
   * @throws IOException if the port or the data directory is in use, or the directory belongs to
   *     another node or cluster
   */
  public static StoreNode start(NodeConfig config, Environment environment) throws IOException {
    ZstdLibrary.requireLoaded();
    environment
        .getTlsReloader()
        .ifPresent(
            tls -> tls.setNodeHost(requireNonNull(config.members().get(config.nodeId())).host()));
    StoreNode node = new StoreNode(config, environment);
    try {
      node.beginStart();
      return node;
    } catch (IOException | RuntimeException e) {
      node.coreLoop.execute(() -> node.stop(null));
      if (e instanceof UncheckedIOException bindFailure) {
        throw new BindException(bindFailure.getMessage());
      }
      throw e;
    }
  }

  /** Returns the bound endpoint. */
  public Endpoint getEndpoint() {
    return requireNonNull(listener).getEndpoint();
  }

  /** Returns whether the node is verified and has recently caught up with a majority. */
  public boolean isReady() {
    return raft != null && !coreLoop.isStopped() && raft.getReadBarrier().isCurrent();
  }

  /** Returns whether the node's latest membership lists it as a voter. */
  public boolean isVoter() {
    if (raft == null) {
      return false;
    }
    var member = raft.getTopology().findMember(raft.getContext().getNodeId());
    return member != null && member.voter();
  }

  /** Returns whether the node leads and accepts commits. */
  public boolean isLeader() {
    return raft != null
        && !coreLoop.isStopped()
        && raft.getTopology().leaderId() == config.nodeId();
  }

  /** Returns the interface for protocol adapters, once the node has recovered its storage. */
  public CompletableFuture<StoreService> getService() {
    return serviceFuture.copy();
  }

  /** Returns the status, once the node has recovered its storage. */
  public CompletableFuture<NodeStatus> getStatus() {
    return serviceFuture.thenCompose(StoreService::getStatus);
  }

  /** Completes once the node has released its files, exceptionally if it stopped by itself. */
  public CompletableFuture<@Nullable Void> getTermination() {
    return termination.copy();
  }

  /** Transfers the leadership, if this node has it, and stops. The future never fails. */
  public CompletableFuture<@Nullable Void> closeAsync() {
    coreLoop.execute(
        () -> {
          if (driver == null) {
            stop(null);
          } else {
            driver.resignLeadership(() -> stop(null));
          }
        });
    return termination.exceptionally(_ -> null);
  }

  @Override
  public void close() {
    closeAsync().join();
  }

  private static Membership createFoundingMembership(NodeConfig config) {
    return Membership.of(
        config.members().entrySet().stream()
            .map(entry -> new Member(entry.getKey(), entry.getValue().toString(), true))
            .toList());
  }

  private void beginStart() throws IOException {
    listener =
        environment
            .getNetwork()
            .listen(config.listenEndpoint(), clientLoops, _ -> acceptor.createHandler());
    NodeIdentity identity =
        DataDirectory.readIdentity(environment.getDisk(), config.storage().dataDirectory());
    UUID clusterId =
        config.clusterId() == null && identity != null ? identity.clusterId() : config.clusterId();
    if (clusterId != null) {
      openStorage(clusterId);
      return;
    }
    acceptor.setStartupPhase(
        "has an empty data directory and waits until most other nodes in `members` report one cluster id; start them or set `cluster-id`. A new cluster must be created with `revmirror format`",
        false);
    coreLoop.execute(
        new ClusterIdDiscovery(config, environment, coreLoop, this::joinCluster)::queryPeers);
  }

  private void joinCluster(UUID clusterId) {
    try {
      openStorage(clusterId);
    } catch (IOException e) {
      stop(e);
    }
  }

  private void openStorage(UUID clusterId) throws IOException {
    acceptor.setStartupPhase("is loading its data directory", true);
    NodeContext context = new NodeContext(config, clusterId, environment, coreLoop);
    StorageEvents events = new StorageEvents(coreLoop);
    CompletableFuture<NodeStorage.Opened> opening =
        NodeStorage.open(
            config.storage(),
            environment,
            new NodeIdentity(clusterId, config.nodeId()),
            requireNonNull(config.members().get(config.nodeId())),
            coreLoop.getUnguardedLoop(),
            events);
    storageFuture = opening;
    DiskTasks.handleResult(
        opening, coreLoop, opened -> startServing(context, opened, events), this::stop);
  }

  private void startServing(NodeContext context, NodeStorage.Opened opened, StorageEvents events) {
    ClientRegistry clients = new ClientRegistry();
    RaftDriver startedDriver = new RaftDriver(context, opened, clients::pushTopology);
    startedDriver.start(events);
    driver = startedDriver;
    raft = startedDriver.getHandle();
    AdminService admin = new AdminService(startedDriver, adminWorker, clients::getMirrorStatuses);
    StoreService service =
        new StoreService(
            startedDriver.getHandle(),
            admin,
            clients,
            clientLoops.getFirst(),
            new FairExecutor(readWorkers, READ_THREAD_COUNT, environment::nanoTime));
    acceptor.startServing(service);
    LOGGER.info(
        "Node {} of cluster {} listens on {}", config.nodeId(), context.clusterId(), getEndpoint());
    serviceFuture.complete(service);
  }

  /** Runs on the core loop. The loop outlives the storage, whose shutdown uses it. */
  private void stop(@Nullable Throwable failure) {
    if (coreLoop.isStopped()) {
      return;
    }
    coreLoop.markStopped();
    if (failure != null) {
      LOGGER.error("Node {} stops after a failure", config.nodeId(), failure);
    }
    try {
      if (listener != null) {
        listener.close();
      }
      if (driver != null) {
        driver.close();
      }
    } finally {
      clientLoops.forEach(EventLoop::close);

      serviceFuture.completeExceptionally(
          failure != null
              ? failure
              : new IOException(
                  "node " + config.nodeId() + " was closed before it had loaded its data"));
      DiskTasks.handleResult(
          closeStorage(),
          coreLoop.getUnguardedLoop(),
          _ -> completeTermination(failure),
          closeFailure -> completeTermination(failure != null ? failure : closeFailure));
    }
  }

  private CompletableFuture<?> closeStorage() {
    if (storageFuture == null) {
      return CompletableFuture.allOf();
    }
    return storageFuture.thenComposeAsync(
        opened -> {
          CompletableFuture<?> closing = opened.storage().close();
          (raft != null ? raft.getEngine() : opened.checkpoint().engine()).close();
          return closing;
        },
        coreLoop.getUnguardedLoop());
  }

  private void completeTermination(@Nullable Throwable failure) {
    adminWorker.close();
    readWorkers.close();
    coreLoop.close();
    if (failure == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(failure);
    }
  }
}

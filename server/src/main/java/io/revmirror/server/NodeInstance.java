package io.revmirror.server;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.disk.DiskTasks;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.Listener;
import io.revmirror.protocol.runtime.WorkerPool;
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
import io.revmirror.server.storage.FoundingFile;
import io.revmirror.server.storage.NodeStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a {@link StoreNode}, with one cluster id. All methods are thread-safe.
 *
 * <p>{@link #start} binds the port and returns. The instance then learns the cluster id if its data
 * directory is empty, recovers its storage, and only then accepts handshakes. It stops for good on
 * a storage failure or an exception on its core loop, because its state could then be wrong.
 */
final class NodeInstance {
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
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private volatile @Nullable Listener listener;
  private volatile @Nullable CompletableFuture<NodeStorage.Opened> storageFuture;
  private @Nullable RaftDriver driver;
  private boolean needsRestart;
  private volatile @Nullable RaftHandle raft;

  private NodeInstance(NodeConfig config, Environment environment) {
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

  static NodeInstance start(NodeConfig config, Environment environment) throws IOException {
    NodeInstance node = new NodeInstance(config, environment);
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

  Endpoint getEndpoint() {
    return requireNonNull(listener).getEndpoint();
  }

  boolean isReady() {
    return raft != null && !coreLoop.isStopped() && raft.getReadBarrier().isCurrent();
  }

  boolean isVoterOrReplica() {
    if (raft == null) {
      return false;
    }
    var member = raft.getTopology().findMember(raft.getContext().getNodeId());
    return member != null && (member.voter() || member.isReplica());
  }

  boolean isLeader() {
    return raft != null
        && !coreLoop.isStopped()
        && raft.getTopology().leaderId() == config.nodeId();
  }

  CompletableFuture<StoreService> getService() {
    return serviceFuture.copy();
  }

  /**
   * Completes once the instance has released its files, with whether a recovery needs another one.
   * It fails if the instance stopped after a failure.
   */
  CompletableFuture<Boolean> getTermination() {
    return termination.copy();
  }

  /** Transfers the leadership, if this node has it, and stops. */
  void close() {
    coreLoop.execute(
        () -> {
          if (driver == null) {
            stop(null);
          } else {
            driver.resignLeadership(() -> stop(null));
          }
        });
  }

  private void beginStart() throws IOException {
    listener =
        environment
            .getNetwork()
            .listen(config.listenEndpoint(), clientLoops, _ -> acceptor.createHandler());
    NodeIdentity identity =
        DataDirectory.readIdentity(environment.getDisk(), config.storage().dataDirectory());
    UUID clusterId =
        identity != null && acceptsRecordedId() ? identity.clusterId() : config.clusterId();
    if (clusterId != null) {
      openStorage(clusterId);
      return;
    }
    ClusterFormation formation =
        new ClusterFormation(config, environment, coreLoop, this::joinCluster);
    acceptor.setStartupPhase(
        "has an empty data directory and waits until most other nodes in `members` report one cluster id; start them or set `cluster-id`. To create a new cluster, run `revmirror init` (or `revmirror format` on each stopped node)",
        formation);
    formation.start();
  }

  /** A configured cluster id also stands for the clusters that were recovered from it. */
  private boolean acceptsRecordedId() throws IOException {
    return config.clusterId() == null
        || DataDirectory.readPredecessorIds(environment.getDisk(), config.storage().dataDirectory())
            .contains(config.clusterId());
  }

  private void joinCluster(UUID clusterId) {
    try {
      openStorage(clusterId);
    } catch (IOException e) {
      stop(e);
    }
  }

  private void openStorage(UUID clusterId) throws IOException {
    acceptor.setStartupPhase("is loading its data directory", null);
    NodeIdentity identity = new NodeIdentity(clusterId, config.nodeId());
    new FoundingFile(config.storage(), environment.getDisk()).consumeProposal(identity);
    NodeContext context = new NodeContext(config, clusterId, environment, coreLoop);
    StorageEvents events = new StorageEvents(coreLoop);
    CompletableFuture<NodeStorage.Opened> opening =
        NodeStorage.open(
            config.storage(),
            environment,
            identity,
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
    AdminService admin =
        new AdminService(startedDriver, adminWorker, clients::getMirrorStatuses, this::restart);
    startedDriver.setForeignPeerListener(
        new SuccessorSearch(startedDriver, this::restart)::queryForeignPeer);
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

  /** The listener closes on the first client loop, and the next instance binds its port again. */
  private void restart() {
    requireNonNull(listener).close();
    needsRestart = true;
    clientLoops.getFirst().execute(() -> coreLoop.execute(() -> stop(null)));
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
      termination.complete(needsRestart);
    } else {
      termination.completeExceptionally(failure);
    }
  }
}

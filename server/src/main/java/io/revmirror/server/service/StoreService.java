package io.revmirror.server.service;

import io.revmirror.engine.EngineView;
import io.revmirror.engine.lease.LeaseTable;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.CommitLatency;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.cluster.Topology;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.read.KeyspacesReply;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.MemoryLimits;
import io.revmirror.protocol.security.Identity;
import io.revmirror.server.admin.AdminService;
import io.revmirror.server.commit.CommitPipeline;
import io.revmirror.server.commit.LeaseManager;
import io.revmirror.server.commit.Procedure;
import io.revmirror.server.commit.ProcedureResult;
import io.revmirror.server.consensus.Leadership;
import io.revmirror.server.consensus.RaftHandle;
import io.revmirror.server.propagation.PropagationService;
import io.revmirror.server.scheduler.FairExecutor;
import io.revmirror.server.scheduler.MemoryBudget;
import io.revmirror.server.stream.ChangeFeed;
import io.revmirror.server.validation.CommitException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a running node, for adapters that serve another protocol in the same process.
 * An adapter does its own access control.
 *
 * <p>All methods are thread-safe and none blocks. Futures fail with a {@link CommitException}. They
 * may complete on the core loop, so an adapter continues on its own executor, and they may never
 * complete once the node has stopped.
 */
public final class StoreService {
  private static final Duration DEFAULT_CALL_TIMEOUT = Duration.ofMinutes(1);

  private final RaftHandle raft;
  private final MemoryBudget memoryBudget;
  private final CommitDispatcher commitDispatcher;
  private final AdminService admin;
  private final ClientRegistry clients;
  private final LeaderForwarder forwarder;
  private final FairExecutor readers;
  private final AuditLog auditLog;
  private final PropagationService propagation;
  private final StreamSlots streamSlots;
  private volatile CommitObserver commitObserver = (_, _) -> {};

  public StoreService(
      RaftHandle raft,
      AdminService admin,
      ClientRegistry clients,
      EventLoop forwardingLoop,
      FairExecutor readers) {
    this.readers = readers;
    this.raft = raft;
    this.admin = admin;
    this.clients = clients;
    memoryBudget =
        new MemoryBudget(
            () -> MemoryLimits.OF_PROCESS.getRequestBytes(raft.countTableBytes()),
            raft.getContext()::getNanoTime);
    propagation = new PropagationService(raft);
    streamSlots = new StreamSlots(raft.getContext().config().clientLoopCount());
    commitDispatcher = new CommitDispatcher(raft);
    forwarder = new LeaderForwarder(raft, forwardingLoop);
    auditLog = new AuditLog(forwardingLoop);
  }

  public AuditLog getAuditLog() {
    return auditLog;
  }

  /** Returns the budget for the requests, responses and watchers of all clients of this node. */
  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  public UUID getClusterId() {
    return raft.getContext().clusterId();
  }

  public int getNodeId() {
    return raft.getContext().getNodeId();
  }

  public Topology getTopology() {
    return raft.getTopology();
  }

  /** See {@link RaftHandle#getRemoval}. */
  public CompletableFuture<?> getRemoval() {
    return raft.getRemoval();
  }

  public CompletableFuture<NodeStatus> getStatus() {
    return admin.getStatus();
  }

  /** See {@link AdminService#pollDisk}. */
  public String pollDisk() {
    return admin.pollDisk();
  }

  /**
   * Records {@code identity} as seen. Returns the refusal if an administrator has revoked it, and
   * otherwise null.
   */
  public @Nullable Failure checkRevocation(Identity identity) {
    admin.recordIdentity(identity.name());
    identity.aliases().forEach(admin::recordIdentity);
    return raft.isRevoked(identity) ? RevokedIdentities.createRefusal(identity) : null;
  }

  /**
   * Throws a {@link CommitException} if the identity is revoked. A node knows of a revocation
   * before its views or its feed have a later commit, so call this after reading them.
   */
  public void requireNotRevoked(Identity identity) {
    requireNotRevoked(identity.name());
    identity.aliases().forEach(this::requireNotRevoked);
  }

  /** Checks one name or alias of an identity that another node has authenticated. */
  public void requireNotRevoked(String identityName) {
    if (raft.isRevoked(identityName)) {
      Failure refusal = RevokedIdentities.createRefusal(identityName);
      throw new CommitException(refusal.code(), refusal.message());
    }
  }

  /**
   * Returns why no rows may be sent to {@code identity} now, or null. With TLS, a node that no
   * majority has recently confirmed may lack a revocation. Call it after reading the rows.
   */
  public @Nullable Failure findRowRefusal(Identity identity) {
    // The list is published before the read that confirms it, so it is read second.
    boolean isConfirmed = raft.getReadBarrier().isCurrent() || identity.equals(Identity.LOOPBACK);
    if (raft.isRevoked(identity)) {
      return RevokedIdentities.createRefusal(identity);
    }
    if (isConfirmed) {
      return null;
    }
    return hasCaughtUp()
        ? new Failure(
            ErrorCode.NOT_READY,
            "node %d has not caught up with a majority for 2 s, so it may lack a revocation"
                .formatted(getNodeId()))
        : createRecoveringException().toFailure();
  }

  public int getConnectionCount() {
    return clients.getConnectionCount();
  }

  /** Throws a {@link CommitException} while the node is recovering and must not answer clients. */
  public void requireVerified() {
    if (!raft.isVerified()) {
      throw createRecoveringException();
    }
  }

  /**
   * Returns whether the node is verified and has applied every commit from before its start. Until
   * then its revision may be below one that it has served.
   */
  public boolean hasCaughtUp() {
    return raft.isVerified() && raft.getReadBarrier().hasCaughtUp();
  }

  /** Returns whether the node may lack commits that were acknowledged 500 ms ago. */
  public boolean isLagging() {
    return raft.getReadBarrier().isLagging();
  }

  /** Returns the stream of committed batches. */
  public ChangeFeed getFeed() {
    return raft.getFeed();
  }

  /** Opens a view with every commit acknowledged before this call. The caller closes it. */
  public CompletableFuture<EngineView> openLinearizableView() {
    CompletableFuture<EngineView> result = new CompletableFuture<>();
    raft.getReadBarrier()
        .waitUntilCurrent(
            () -> {
              EngineView view = raft.getEngine().openView();
              if (!result.complete(view)) {
                view.close();
              }
            },
            failure ->
                result.completeExceptionally(
                    new CommitException(failure.code(), failure.message())));
    return result;
  }

  /**
   * Opens a view that may be arbitrarily stale, and even behind {@link #getFeed}. The caller closes
   * it.
   *
   * @throws CommitException while the node is recovering
   */
  public EngineView openLocalView() {
    requireVerified();
    return raft.getEngine().openView();
  }

  /** Returns the executor for the long reads of one client, which runs them one at a time. */
  public Executor getReadExecutor(long clientId) {
    return readers.getExecutor(clientId);
  }

  /**
   * Commits what {@code procedure} writes, or fails with {@code NOT_LEADER}.
   *
   * @param clientId the unit of fair admission. Native connections use the positive ids.
   */
  public <T> CompletableFuture<ProcedureResult<T>> submitProcedure(
      long clientId, int requestBytes, Procedure<T> procedure) {
    long startNanos = raft.getContext().getNanoTime();
    return waitForRevision(procedure.getMinRevision())
        .thenCompose(
            _ ->
                callPipeline(
                    pipeline ->
                        pipeline.submitProcedure(clientId, requestBytes, startNanos, procedure)))
        .whenComplete(
            (result, exception) -> {
              if (exception == null) {
                recordCommit(new Committed(result.revision()), startNanos);
              } else if (exception.getCause() instanceof CommitException failure) {
                recordCommit(failure.toFailure(), startNanos);
              }
            });
  }

  /** Checks the keys and values that a procedure may put against the schemas, on this thread. */
  public void precheckRows(Consumer<BiConsumer<byte[], byte[]>> rowSource) {
    commitDispatcher.precheckRows(rowSource);
  }

  /**
   * Replicates a new {@link #getCompactRevision} and yields the current revision, or fails with
   * {@code NOT_LEADER}. It deletes nothing.
   *
   * @param admissionCheck see {@link Procedure#checkAdmission}
   */
  public CompletableFuture<Long> raiseCompactRevision(
      long compactRevision, Runnable admissionCheck) {
    return callPipeline(
        pipeline -> pipeline.proposeCompactRevision(compactRevision, admissionCheck));
  }

  /** Returns the applied leases, which cover every opened view. */
  public LeaseTable getLeases() {
    return raft.getLeases();
  }

  public boolean isClusterUpgraded() {
    return raft.isClusterUpgraded();
  }

  /** Runs {@code change} on the core loop, or fails with {@code NOT_LEADER}. */
  public CompletableFuture<Long> changeLeases(
      Function<LeaseManager, CompletableFuture<Long>> change) {
    return callPipeline(pipeline -> change.apply(pipeline.getLeases()));
  }

  /**
   * Runs {@code operation} on the core loop, and yields its result once a majority has confirmed
   * that this node still leads. Otherwise it fails with {@code NOT_LEADER} or {@code NO_QUORUM}.
   */
  public <T> CompletableFuture<T> callLeases(Function<LeaseManager, T> operation) {
    return callPipeline(
        pipeline -> {
          T value = operation.apply(pipeline.getLeases());
          CompletableFuture<T> result = new CompletableFuture<>();
          Consumer<Failure> onFailure =
              failure -> result.completeExceptionally(new CommitException(failure));
          raft.getReadBarrier()
              .waitUntilCurrent(
                  () -> {
                    // A follower's read succeeds too, through the next leader.
                    if (pipeline.isClosed()) {
                      onFailure.accept(
                          new Failure(ErrorCode.NOT_LEADER, "this node is no longer the leader"));
                    } else {
                      result.complete(value);
                    }
                  },
                  onFailure);
          return result;
        });
  }

  /** Completes once local views include the committed {@code revision}, or else after 2 s. */
  public CompletableFuture<@Nullable Void> waitForRevision(long revision) {
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    if (raft.getEngine().getRevision() >= revision) {
      result.complete(null);
    } else {
      raft.executeOnCoreLoop(
          driver -> driver.getReplica().waitForRevision(revision, () -> result.complete(null)));
    }
    return result;
  }

  /**
   * Returns the revisions that recoveries and restores have skipped, at least up to every opened
   * view.
   */
  public List<SkippedRange> getSkippedRanges() {
    return raft.getSkippedRanges();
  }

  /** Returns the revision below which adapters refuse to read history, or 0. */
  public long getCompactRevision() {
    return raft.getCompactRevision();
  }

  public void setLeaderHandler(LeaderHandler handler) {
    forwarder.setHandler(handler);
  }

  /**
   * Passes {@code request} to the handler of the leader, which may be this node. It fails with
   * {@code NO_QUORUM} if no leader took the request, and with {@code OUTCOME_UNKNOWN} if the reply
   * was lost.
   */
  public CompletableFuture<byte[]> callLeader(long clientId, byte[] request) {
    return callLeader(clientId, request, DEFAULT_CALL_TIMEOUT, () -> false);
  }

  /**
   * Like {@link #callLeader(long, byte[])}, but sends nothing once {@code isCanceled} holds, and no
   * leader accepts the request after {@code timeout}. Both fail with {@code TIMEOUT}.
   */
  public CompletableFuture<byte[]> callLeader(
      long clientId, byte[] request, Duration timeout, BooleanSupplier isCanceled) {
    return forwarder.callLeader(clientId, request, timeout.toNanos(), isCanceled);
  }

  /** Sets who measures commits, and where the status gets the resulting latency. */
  public void setCommitObserver(CommitObserver observer, Supplier<CommitLatency> latencySupplier) {
    commitObserver = observer;
    admin.setLatencySupplier(latencySupplier);
  }

  void recordCommit(Message reply, long startNanos) {
    commitObserver.onCommitAnswered(reply, raft.getContext().getNanoTime() - startNanos);
  }

  /** Thread-safe. */
  public List<KeyspacesReply.Entry> listKeyspaces() {
    return KeyspaceReporter.describeKeyspaces(getRaft(), Identity.LOOPBACK).keyspaces();
  }

  IndexCatalog getCatalog() {
    return raft.getEngine().getPublishedView().getCatalog();
  }

  CommitException createRecoveringException() {
    return new CommitException(ErrorCode.NOT_READY, "node " + getNodeId() + " is recovering");
  }

  RaftHandle getRaft() {
    return raft;
  }

  CommitDispatcher getCommitDispatcher() {
    return commitDispatcher;
  }

  PropagationService getPropagation() {
    return propagation;
  }

  StreamSlots getStreamSlots() {
    return streamSlots;
  }

  AdminService getAdmin() {
    return admin;
  }

  ClientRegistry getClients() {
    return clients;
  }

  LeaderForwarder getForwarder() {
    return forwarder;
  }

  private <T> CompletableFuture<T> callPipeline(
      Function<CommitPipeline, CompletableFuture<T>> operation) {
    CompletableFuture<Leadership> leadership = new CompletableFuture<>();
    // Attached before the completion, so that the operation runs on the core loop.
    CompletableFuture<T> result =
        leadership.thenApply(Leadership::requirePipeline).thenCompose(operation);
    raft.executeOnCoreLoop(driver -> leadership.complete(driver.getLeadership()));
    return result;
  }
}

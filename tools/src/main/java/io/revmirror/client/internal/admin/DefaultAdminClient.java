package io.revmirror.client.internal.admin;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.client.admin.RecoveryReport;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.ProcessHistory;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.engine.snapshot.ZstdLibrary;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.AddMemberRequest;
import io.revmirror.protocol.admin.AdminRequest;
import io.revmirror.protocol.admin.CheckpointRequest;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.RemoveMemberRequest;
import io.revmirror.protocol.admin.RevocationRequest;
import io.revmirror.protocol.admin.SafeToStopRequest;
import io.revmirror.protocol.admin.TransferLeadershipRequest;
import io.revmirror.protocol.admin.VerifyReply;
import io.revmirror.protocol.admin.VerifyRequest;
import io.revmirror.protocol.cluster.ClusterSelector;
import io.revmirror.protocol.cluster.Hello;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.RevokedIdentities;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.read.DelayProbe;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.protocol.runtime.Environment;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.runtime.WorkerPool;
import io.revmirror.protocol.snapshot.BackupAttachment;
import io.revmirror.protocol.transfer.DownloadOptions;
import io.revmirror.protocol.transfer.FileSink;
import io.revmirror.protocol.transfer.SnapshotDownload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The implementation of {@link AdminClient}. */
public final class DefaultAdminClient extends AdminClient {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  private final Environment environment;
  private final boolean ownsEnvironment;
  private final ProcessHistory process;
  private final EventLoop loop;
  private final WorkerPool backupWorker;
  private final NodeCaller caller;
  private final StatusQuery statusQuery;
  private final AdminCalls calls = new AdminCalls();

  /** Creates a client in {@code environment}, which the caller closes. */
  public DefaultAdminClient(List<Endpoint> endpoints, Environment environment) {
    this(new ClusterSelector(endpoints, null), environment, false, new ProcessHistory());
  }

  DefaultAdminClient(
      ClusterSelector selector,
      Environment environment,
      boolean ownsEnvironment,
      ProcessHistory process) {
    this.process = process;
    this.environment = environment;
    this.ownsEnvironment = ownsEnvironment;
    loop = environment.createEventLoop("revmirror-admin");
    backupWorker = environment.createWorkerPool("revmirror-backup", 1);
    caller = new NodeCaller(environment, loop, process);
    statusQuery = new StatusQuery(caller, selector);
  }

  @Override
  public CompletableFuture<UUID> initCluster(Duration timeout, Consumer<String> progressListener) {
    AtomicLong nextReportNanos = new AtomicLong(caller.getDeadlineNanos(PROGRESS_INTERVAL));
    return calls.trackCall(
        caller.retryUntil(
            caller.getDeadlineNanos(timeout),
            () ->
                new InitAttempt(environment.getNetwork(), loop, statusQuery.getSelector())
                    .start()
                    .thenCompose(_ -> findLeader())
                    .thenApply(leader -> StatusChecks.getStatus(leader).clusterId())
                    .whenComplete(
                        (_, exception) -> {
                          if (exception != null
                              && environment.nanoTime() - nextReportNanos.get() >= 0) {
                            nextReportNanos.set(caller.getDeadlineNanos(PROGRESS_INTERVAL));
                            progressListener.accept(
                                "waiting: " + Futures.unwrapFailure(exception).getMessage());
                          }
                        })));
  }

  @Override
  public CompletableFuture<ClusterStatus> getStatus() {
    return calls.trackCall(statusQuery.queryAnyCluster());
  }

  @Override
  public CompletableFuture<NodeReport> waitForLeader(Duration timeout) {
    return calls.trackCall(caller.retryUntil(caller.getDeadlineNanos(timeout), this::findLeader));
  }

  @Override
  public CompletableFuture<ClusterStatus> waitUntilReady(Duration timeout) {
    long deadlineNanos = caller.getDeadlineNanos(timeout);
    return calls.trackCall(
        waitForLeader(timeout)
            .thenApply(StatusChecks::getStatus)
            .thenCompose(
                target ->
                    caller.retryUntil(
                        deadlineNanos,
                        () ->
                            statusQuery
                                .querySelectedCluster()
                                .thenApply(status -> StatusChecks.requireReady(status, target)))));
  }

  @Override
  public CompletableFuture<Long> compact(Duration timeout) {
    return calls.trackCall(
        runAfterCheckpoint(
            new CheckpointRequest(true),
            timeout,
            (status, revision) ->
                CompletableFuture.completedFuture(
                    StatusChecks.requireCompacted(status, revision))));
  }

  @Override
  public CompletableFuture<Success> addMember(Member member, Duration timeout) {
    CompletableFuture<Success> added =
        callLeader(
            (status, _) -> {
              boolean staysVoter =
                  member.voter() && StatusChecks.getVoterIds(status).contains(member.id());
              return new AddMemberRequest(
                  member.voter() ? new Member(member.id(), member.endpoint(), staysVoter) : member);
            },
            Success.class,
            timeout);
    long deadlineNanos = caller.getDeadlineNanos(timeout);
    return calls.trackCall(
        switch (member.kind()) {
          case LEARNER -> added;
          case VOTER ->
              added.thenCompose(
                  _ ->
                      promoteLearner(
                          member, Duration.ofNanos(deadlineNanos - environment.nanoTime())));
          case REPLICA ->
              retryWithStatus(
                  deadlineNanos,
                  added,
                  (status, success) -> {
                    StatusChecks.requireReadyIfRunning(status, member.id());
                    return CompletableFuture.completedFuture(success);
                  });
        });
  }

  @Override
  public CompletableFuture<Success> removeMember(int nodeId, Duration timeout) {
    return calls.trackCall(
        callLeader(
            (status, target) -> {
              StatusChecks.requireMajorityWithout(status, nodeId, /* isRemoved= */ true, target);
              return new RemoveMemberRequest(nodeId, StatusChecks.listLaggingIds(status, target));
            },
            Success.class,
            timeout));
  }

  @Override
  public CompletableFuture<Success> replaceMember(
      int oldNodeId, Member newMember, Duration timeout) {
    return calls.trackCall(
        waitForLeader(limitToFailover(timeout))
            .thenCompose(
                leader -> {
                  StatusChecks.requireReplaceable(leader, oldNodeId, newMember.id());
                  // A learner goes first, because a cluster may have only one.
                  return StatusChecks.isVoter(leader, oldNodeId)
                      ? addMember(newMember, timeout)
                          .thenCompose(_ -> removeMember(oldNodeId, timeout))
                      : removeMember(oldNodeId, timeout)
                          .thenCompose(_ -> addMember(newMember, timeout));
                }));
  }

  @Override
  public CompletableFuture<Success> revokeIdentity(String identityName, Duration timeout) {
    return calls.trackCall(
        callLeader((_, _) -> new RevocationRequest(identityName, true), Success.class, timeout));
  }

  @Override
  public CompletableFuture<Success> reinstateIdentity(String identityName, Duration timeout) {
    return calls.trackCall(
        callLeader((_, _) -> new RevocationRequest(identityName, false), Success.class, timeout));
  }

  @Override
  public CompletableFuture<Integer> transferLeadership(int nodeId, Duration timeout) {
    if (nodeId == 0) {
      SuccessorSelector selector = new SuccessorSelector();
      return calls.trackCall(
          callLeader(
                  (status, target) ->
                      new TransferLeadershipRequest(selector.selectNextId(status, target)),
                  Success.class,
                  timeout)
              .thenApply(_ -> selector.getSelectedId()));
    }
    return calls.trackCall(
        callLeader(
                (status, target) -> {
                  StatusChecks.requireNodeCaughtUp(status, nodeId, target);
                  return new TransferLeadershipRequest(nodeId);
                },
                Success.class,
                timeout)
            .thenApply(_ -> nodeId));
  }

  @Override
  public CompletableFuture<Success> waitUntilSafeToStop(int nodeId, Duration timeout) {
    return calls.trackCall(
        callLeader(
            (status, target) -> {
              StatusChecks.requireMajorityWithout(status, nodeId, /* isRemoved= */ false, target);
              return new SafeToStopRequest(nodeId, StatusChecks.listLaggingIds(status, target));
            },
            Success.class,
            timeout));
  }

  @Override
  public CompletableFuture<RecoveryReport> recover(RecoveryOptions options) {
    return startRecovery(options, /* isPreview= */ false);
  }

  @Override
  public CompletableFuture<RecoveryReport> previewRecovery(RecoveryOptions options) {
    return startRecovery(options, /* isPreview= */ true);
  }

  @Override
  public CompletableFuture<List<VerifyReply>> verify(Duration timeout) {
    return calls.trackCall(
        statusQuery
            .querySelectedCluster()
            .thenCompose(
                status ->
                    callNodes(
                            status.nodes(),
                            VerifyRequest::new,
                            VerifyReply.class,
                            timeout.toNanos(),
                            caller.getDeadlineNanos(limitToFailover(timeout)))
                        .thenApply(replies -> StatusChecks.requireReplyOfEachNode(status, replies)))
            .thenApply(StatusChecks::compareDigests));
  }

  @Override
  public CompletableFuture<SnapshotManifest> backup(Path backupFile, Duration timeout) {
    ZstdLibrary.requireLoaded();
    return calls.trackCall(
        runAfterCheckpoint(
            new CheckpointRequest(false),
            timeout,
            (status, revision) ->
                fetchSkippedRanges(status)
                    .thenCompose(
                        ranges -> downloadSnapshot(status, ranges, revision, backupFile))));
  }

  /** Replaces the endpoints, also for the retries of running operations. */
  public void setEndpoints(List<Endpoint> endpoints) {
    statusQuery.setEndpoints(endpoints);
  }

  @Override
  public void close() {
    calls.close();
    loop.close();
    backupWorker.close();
    if (ownsEnvironment) {
      environment.close();
    }
  }

  private CompletableFuture<RecoveryReport> startRecovery(
      RecoveryOptions options, boolean isPreview) {
    ClusterSelector selector = statusQuery.getSelector();
    RecoveryRun run =
        new RecoveryRun(
            environment,
            loop,
            selector.endpoints(),
            selector.expectedClusterId(),
            options,
            isPreview);
    return calls.trackCall(
        CompletableFuture.completedFuture(run).thenComposeAsync(RecoveryRun::start, loop));
  }

  private CompletableFuture<NodeReport> findLeader() {
    return statusQuery.querySelectedCluster().thenApply(StatusChecks::requireLeader);
  }

  /**
   * Requests a checkpoint, then retries {@code step} with a new status and the checkpoint's
   * revision.
   */
  private <T> CompletableFuture<T> runAfterCheckpoint(
      CheckpointRequest request,
      Duration timeout,
      BiFunction<ClusterStatus, Long, CompletableFuture<T>> step) {
    return retryWithStatus(
        caller.getDeadlineNanos(timeout),
        callLeader((_, _) -> request, Committed.class, timeout).thenApply(Committed::revision),
        (status, revision) ->
            CompletableFuture.completedFuture(status)
                .thenCompose(_ -> step.apply(status, revision))
                .exceptionallyCompose(
                    exception ->
                        CompletableFuture.failedFuture(appendNodeDetails(exception, status))));
  }

  /** Only a node's status tells why its checkpoint is missing, such as a full disk. */
  private static Throwable appendNodeDetails(Throwable exception, ClusterStatus status) {
    if (!(Futures.unwrapFailure(exception) instanceof RevmirrorException failure)
        || (failure.getCode() != ErrorCode.NOT_READY
            && failure.getCode() != ErrorCode.SNAPSHOT_UNAVAILABLE)) {
      return exception;
    }
    return Failures.fromCode(
        failure.getCode(),
        failure.getMessage()
            + status.nodes().stream()
                .filter(node -> !node.detail().isEmpty())
                .map(node -> "; " + node)
                .collect(Collectors.joining()));
  }

  private CompletableFuture<Success> promoteLearner(Member voter, Duration timeout) {
    return callLeader(
        (status, target) -> {
          StatusChecks.requireNodeCaughtUp(status, voter.id(), target);
          return new AddMemberRequest(voter);
        },
        Success.class,
        timeout);
  }

  /**
   * Repeats a request to the current leader.
   *
   * @param requestFactory receives the status before each attempt and the leader's at the start of
   *     this call, and fails the attempt by throwing
   */
  private <T extends Message> CompletableFuture<T> callLeader(
      BiFunction<ClusterStatus, NodeStatus, AdminRequest> requestFactory,
      Class<T> replyType,
      Duration timeout) {
    return retryWithStatus(
        caller.getDeadlineNanos(timeout),
        waitForLeader(limitToFailover(timeout)).thenApply(StatusChecks::getStatus),
        (status, target) ->
            caller.callNode(
                StatusChecks.requireLeader(status).endpoint(),
                requestFactory.apply(status, target),
                replyType,
                CALL_TIMEOUT_NANOS));
  }

  private <S, T> CompletableFuture<T> retryWithStatus(
      long deadlineNanos,
      CompletableFuture<S> start,
      BiFunction<ClusterStatus, S, CompletableFuture<T>> step) {
    return start.thenCompose(
        target ->
            caller.retryUntil(
                deadlineNanos,
                () ->
                    statusQuery
                        .querySelectedCluster()
                        .thenCompose(status -> step.apply(status, target))));
  }

  private static Duration limitToFailover(Duration timeout) {
    return Collections.min(List.of(timeout, FAILOVER_TIMEOUT));
  }

  /** Sends a request to each node, and repeats it after a temporary failure. */
  private <T extends Message> CompletableFuture<List<T>> callNodes(
      List<NodeReport> nodes,
      Supplier<AdminRequest> requestFactory,
      Class<T> replyType,
      long callTimeoutNanos,
      long retryDeadlineNanos) {
    return NodeCaller.collectResults(
        nodes.stream()
            .map(
                node ->
                    caller.retryUntil(
                        retryDeadlineNanos,
                        () ->
                            caller.callNode(
                                node.endpoint(),
                                requestFactory.get(),
                                replyType,
                                callTimeoutNanos)))
            .toList());
  }

  /** Yields at least the ranges up to the revision of {@code status}, which bounds a backup's. */
  private CompletableFuture<List<SkippedRange>> fetchSkippedRanges(ClusterStatus status) {
    NodeStatus leader = StatusChecks.getLeaderStatus(status);
    if (!leader.topology().mayHaveSkippedRanges(leader.clusterId())) {
      return CompletableFuture.completedFuture(List.of());
    }
    Endpoint endpoint = StatusChecks.requireLeader(status).endpoint();
    return caller
        .callNode(endpoint, new DelayProbe(), DelayProbe.class, CALL_TIMEOUT_NANOS)
        .thenApply(DelayProbe::skippedRanges);
  }

  private CompletableFuture<SnapshotManifest> downloadSnapshot(
      ClusterStatus status, List<SkippedRange> skippedRanges, long minRevision, Path backupFile) {
    NodeStatus leader = StatusChecks.getLeaderStatus(status);
    Hello hello = NodeCaller.createHello(leader.clusterId());
    DownloadOptions options =
        new DownloadOptions(
            status.getReachableNodes().stream().map(NodeReport::endpoint).toList(),
            hello,
            minRevision,
            0,
            0,
            Scope.ALL,
            /* includesLeases= */ true);
    return NodeCaller.translateFailure(
        SnapshotDownload.start(
                environment,
                loop,
                backupWorker,
                options,
                manifest ->
                    new FileSink(
                        environment.getDisk(),
                        backupFile.toAbsolutePath(),
                        manifest.withAttachment(
                            new BackupAttachment(
                                    new RevokedIdentities(
                                        StatusChecks.getRevokedNames(status, manifest.revision())),
                                    skippedRanges,
                                    manifest.attachment())
                                .encode())))
            .getResult()
            .thenApply(
                manifest -> {
                  process
                      .getClusterState(manifest.clusterId())
                      .raiseMinReadRevision(manifest.revision());
                  return manifest;
                }));
  }
}

package io.revmirror.server.admin;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.Success;
import io.revmirror.protocol.admin.AddMemberRequest;
import io.revmirror.protocol.admin.AdminRequest;
import io.revmirror.protocol.admin.ChangedKeysRequest;
import io.revmirror.protocol.admin.CheckpointRequest;
import io.revmirror.protocol.admin.CommitLatency;
import io.revmirror.protocol.admin.InitRequest;
import io.revmirror.protocol.admin.LogHistoryRequest;
import io.revmirror.protocol.admin.MirrorStatus;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.admin.RecoverRequest;
import io.revmirror.protocol.admin.RecoveryStatusRequest;
import io.revmirror.protocol.admin.RemoveMemberRequest;
import io.revmirror.protocol.admin.RevocationRequest;
import io.revmirror.protocol.admin.SafeToStopRequest;
import io.revmirror.protocol.admin.StatusRequest;
import io.revmirror.protocol.admin.TransferLeadershipRequest;
import io.revmirror.protocol.admin.VerifyRequest;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.raft.RefusedException;
import io.revmirror.server.consensus.CoreLoop;
import io.revmirror.server.consensus.FailureReplies;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.state.BatchMark;
import io.revmirror.server.storage.SyncProbe;
import io.revmirror.server.validation.CommitException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Executes operator requests on the core loop. Its public methods are thread-safe. */
public final class AdminService {
  /**
   * What a request counts toward the in-flight limit of its connection: the size of a large status.
   */
  public static final long REQUEST_COST_BYTES = 128 << 10;

  private final RaftDriver driver;
  private final CoreLoop coreLoop;
  private final SyncProbe syncProbe;
  private final StatusReporter statusReporter;
  private final MembershipOperations membership;
  private final ReplicaVerifier verifier;
  private final RecoveryService recovery;
  private volatile Supplier<CommitLatency> latencySupplier = () -> CommitLatency.NONE;

  public AdminService(
      RaftDriver driver,
      Executor worker,
      Supplier<List<MirrorStatus>> mirrorSupplier,
      Runnable restarter) {
    this.driver = driver;
    coreLoop = driver.getContext().coreLoop();
    syncProbe = driver.getStorage().getSyncProbe();
    statusReporter = new StatusReporter(driver, mirrorSupplier);
    membership = new MembershipOperations(driver);
    recovery = new RecoveryService(driver, restarter);
    verifier = new ReplicaVerifier(driver, worker);
  }

  /** Adds {@code name} to {@link NodeStatus#seenNames}. Thread-safe. */
  public void recordIdentity(String name) {
    statusReporter.recordIdentity(name);
  }

  /** Unlike a {@link StatusRequest}, it does not probe the disk. */
  public CompletableFuture<NodeStatus> getStatus() {
    CompletableFuture<NodeStatus> status = new CompletableFuture<>();
    coreLoop.execute(() -> reportStatus(/* diskProblem= */ "", status::complete));
    return status;
  }

  /** Returns the problem of a disk that has stalled or failed, or an empty string. */
  public String pollDisk() {
    return syncProbe.pollDisk();
  }

  public void setLatencySupplier(Supplier<CommitLatency> supplier) {
    latencySupplier = supplier;
  }

  /** Must be called before the handshake of {@code connection} is answered. */
  public RequestFence createFence() {
    return new RequestFence(driver.getHandle());
  }

  /** Passes exactly one reply to {@code receiver}, unless the node stops. */
  public void handleRequest(AdminRequest request, RequestFence fence, Consumer<Message> receiver) {
    coreLoop.execute(
        () -> {
          try {
            if (!fence.refuseIfOutdated(request, receiver)) {
              executeRequest(request, receiver);
            }
          } catch (RefusedException | CommitException e) {
            receiver.accept(FailureReplies.fromException(e));
          }
          driver.scheduleDrain();
        });
  }

  private void reportStatus(String diskProblem, Consumer<? super NodeStatus> receiver) {
    driver
        .getReplica()
        .waitForRevision(
            driver.getStorage().getFeed().getRevision(),
            () -> receiver.accept(statusReporter.createStatus(latencySupplier.get(), diskProblem)));
  }

  private void executeRequest(AdminRequest request, Consumer<Message> receiver) {
    switch (request) {
      case StatusRequest _ ->
          syncProbe.checkDisk(
              problem -> coreLoop.runGuarded(() -> reportStatus(problem, receiver)));
      case VerifyRequest _ -> verifier.verifyReplica(receiver);
      case CheckpointRequest checkpoint -> {
        BatchMark mark = checkpoint.compactHistory() ? BatchMark.COMPACTION : BatchMark.CHECKPOINT;
        FailureReplies.sendWhenDone(
            driver.getLeadership().requirePipeline().proposeMark(mark).thenApply(Committed::new),
            receiver);
      }
      case AddMemberRequest add -> membership.addMember(add.member(), receiver);
      case RemoveMemberRequest remove ->
          receiver.accept(membership.removeMember(remove.nodeId(), remove.laggingIds()));
      case RevocationRequest revocation -> membership.updateRevocation(revocation, receiver);
      case TransferLeadershipRequest transfer ->
          receiver.accept(membership.transferLeadership(transfer.nodeId()));
      case SafeToStopRequest check -> membership.checkSafeToStop(check, receiver);
      case InitRequest _ -> receiver.accept(new Success());
      case RecoveryStatusRequest _ -> receiver.accept(recovery.reportStatus());
      case LogHistoryRequest _ -> FailureReplies.sendWhenDone(recovery.readLogHistory(), receiver);
      case RecoverRequest recover -> recovery.recoverNode(recover, receiver);
      case ChangedKeysRequest keys ->
          FailureReplies.sendWhenDone(
              ChangedKeysScan.listKeys(driver.getStorage().getFeed(), keys), receiver);
    }
  }
}

package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.VerifyReply;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulatedNetwork;
import io.revmirror.testkit.SimulatedProcess;
import io.revmirror.testkit.SimulationLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs administrative operations from a machine that suffers network faults only. */
final class Operator {
  private static final Path BACKUP_DIRECTORY = Path.of("/backups");
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final ClientHistory history;
  private final SimulatedProcess process;
  private boolean isChangingMembers;
  private int runningOperationCount;

  Operator(
      Scheduler scheduler,
      SimulatedNetwork network,
      SimulatedCluster cluster,
      ClientHistory history) {
    this.history = history;
    this.scheduler = scheduler;
    this.cluster = cluster;
    Machine machine = new Machine("admin", scheduler, network);
    machine.getDisk().createDirectories(BACKUP_DIRECTORY);
    process = machine.startProcess();
  }

  boolean isIdle() {
    return runningOperationCount == 0;
  }

  void compactHistory() {
    startOperation(() -> tryCall("compaction", admin -> admin.compact(TIMEOUT)));
  }

  /** Takes a backup, which must include every revision that was returned before it. */
  void takeBackup() {
    long minRevision = history.getLastRevision();
    startOperation(
        () ->
            tryCall(
                "backup",
                admin ->
                    admin
                        .backup(BACKUP_DIRECTORY.resolve("at-" + scheduler.getNowNanos()), TIMEOUT)
                        .thenAccept(
                            manifest ->
                                assertThat(manifest.revision())
                                    .isGreaterThanOrEqualTo(minRevision))));
  }

  void transferLeadership(SimulatedNode target) {
    startOperation(
        () ->
            tryCall("leadership transfer", admin -> admin.transferLeadership(target.id, TIMEOUT)));
  }

  void addReplica() {
    if (isChangingMembers || cluster.getMembers().size() - cluster.getVoters().size() >= 3) {
      return;
    }
    isChangingMembers = true;
    SimulatedNode node = cluster.addReplica();
    node.startNode();
    startOperation(
        () -> {
          addMember(node, Member.Kind.REPLICA);
          isChangingMembers = false;
        });
  }

  /** Adds a new node of the same kind, removes {@code oldNode}, and stops it some time later. */
  void replaceMember(SimulatedNode oldNode) {
    boolean isVoter = cluster.getVoters().contains(oldNode);
    if (isChangingMembers || (isVoter && !cluster.canReplaceMember())) {
      return;
    }
    isChangingMembers = true;
    SimulatedNode newNode = isVoter ? cluster.addMember() : cluster.addReplica();
    newNode.startNode();
    startOperation(
        () -> {
          addMember(newNode, isVoter ? Member.Kind.VOTER : Member.Kind.REPLICA);
          callUntilSuccess("member removal", admin -> admin.removeMember(oldNode.id, TIMEOUT));
          cluster.removeMember(oldNode);
          scheduler.schedule(scheduler.drawNanos(10, 3000), oldNode::retireNode);
          isChangingMembers = false;
          // An empty node needs the updated configuration to find the cluster id.
          cluster.getMembers().stream()
              .filter(SimulatedNode::isStarting)
              .forEach(SimulatedNode::restartGracefully);
        });
  }

  /** Adds two voters to a cluster of one or three, and restarts the others with the new list. */
  void growCluster() {
    List<SimulatedNode> oldNodes = cluster.getMembers();
    if (isChangingMembers || cluster.getVoters().size() > 3) {
      return;
    }
    isChangingMembers = true;
    List<SimulatedNode> newNodes = List.of(cluster.addMember(), cluster.addMember());
    newNodes.forEach(SimulatedNode::startNode);
    oldNodes.forEach(
        node -> scheduler.schedule(scheduler.drawNanos(1, 1000), node::restartGracefully));
    startOperation(
        () -> {
          newNodes.forEach(node -> addMember(node, Member.Kind.VOTER));
          cluster.completeGrowth();
          isChangingMembers = false;
        });
  }

  private void addMember(SimulatedNode node, Member.Kind kind) {
    callUntilSuccess(
        "member addition",
        admin -> admin.addMember(new Member(node.id, node.getEndpoint(), kind), TIMEOUT));
  }

  /** Makes every member recompute its digest and derive its indexes again. */
  void verifyReplicas() {
    startOperation(
        () ->
            callUntilSuccess(
                "verification",
                admin ->
                    admin
                        .verify(TIMEOUT)
                        .thenAccept(
                            replies ->
                                assertThat(replies).flatMap(VerifyReply::problems).isEmpty())));
  }

  private void startOperation(Runnable operation) {
    runningOperationCount++;
    ApplicationThread.start(
        process,
        () -> {
          operation.run();
          runningOperationCount--;
        });
  }

  private void callUntilSuccess(String name, Function<AdminClient, CompletableFuture<?>> call) {
    while (!tryCall(name, call)) {
      ApplicationThread.sleepFor(process, RETRY_DELAY_NANOS);
    }
  }

  private boolean tryCall(String name, Function<AdminClient, CompletableFuture<?>> call) {
    try (AdminClient admin = new DefaultAdminClient(cluster.getEndpoints(), process)) {
      SimulationLog.recordEvent(name, Futures.joinFuture(call.apply(admin)));
      return true;
    } catch (RevmirrorException e) {
      assertThat(e.getCode())
          .as("%s: %s", name, e.getMessage())
          .isNotIn(ErrorCode.INTERNAL, ErrorCode.DIGEST_MISMATCH, ErrorCode.CORRUPT_DATA);
      SimulationLog.recordEvent("failed " + name, e.getMessage());
      return false;
    }
  }
}

package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.client.Client;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.client.admin.RecoveryReport;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;

/** A simulated cluster, and the steps that the tests of {@code recover} share. */
abstract class RecoveryFixture {
  static final Table<String> ROWS = Table.ofStrings("");
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final SimulatedFleet fleet;
  final SimulatedProcess process;
  final AdminClient admin;
  final List<Integer> nodeIds;

  RecoveryFixture(int nodeCount) throws IOException {
    fleet = new SimulatedFleet(1, nodeCount, 0, MILLISECONDS.toNanos(2));
    process = new Machine("app", fleet.scheduler, fleet.network).startProcess();
    admin = new DefaultAdminClient(fleet.getEndpoints(), process);
    nodeIds = IntStream.rangeClosed(1, nodeCount).boxed().toList();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  RecoveryReport recoverWithout(List<Integer> absentIds) {
    RecoveryReport report = waitForResult(startRecovery(admin, absentIds));
    waitForResult(admin.waitUntilReady(TIMEOUT));
    return report;
  }

  static CompletableFuture<RecoveryReport> startRecovery(
      AdminClient client, List<Integer> absentIds) {
    return client.recover(RecoveryOptions.ofAbsentIds(absentIds).withTimeout(TIMEOUT));
  }

  /** Cuts the power of all nodes, and starts {@code startedIds}. */
  void rebootOnly(List<Integer> startedIds) throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    startNodes(startedIds);
  }

  void restartWithEmptyDisks(List<Integer> emptyIds) throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    emptyIds.forEach(this::wipeDisk);
    startNodes(nodeIds);
  }

  void wipeDisk(int nodeId) {
    fleet.getNodeMachine(nodeId).losePower();
    fleet.getNodeMachine(nodeId).getDisk().wipeFiles();
  }

  void startNodes(List<Integer> startedIds) throws IOException {
    for (int nodeId : startedIds) {
      fleet.startNode(nodeId);
    }
    fleet.runInterval(3);
  }

  StoreClient connectClient() {
    return runTask(() -> fleet.configureBuilder(StoreClient.builder(), process).connect());
  }

  long putValue(Client client, String value) {
    return runTask(() -> client.put(ROWS, "key", value).revision());
  }

  Optional<String> readValue(Client client) {
    return runTask(() -> client.readFresh(view -> view.get(ROWS, "key")).value());
  }

  void assertRefused(String message, ThrowingCallable operation) {
    assertThat(runTask(() -> catchThrowable(operation)))
        .isInstanceOf(RevmirrorException.class)
        .hasMessageContaining(message);
  }

  /** Asserts the refusal of a process that has seen the lost commit of {@code revision}. */
  void assertProcessRefused(long revision, ThrowingCallable operation) {
    assertRefused(
        ErrorCode.HISTORY_MISMATCH,
        "the store lacks the commit of revision " + revision + ", which this process has seen",
        operation);
  }

  void assertRefused(ErrorCode expectedCode, String message, ThrowingCallable operation) {
    assertThat(runTask(() -> catchThrowable(operation)))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            RevmirrorException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  <T> T runTask(Supplier<T> task) {
    return waitForResult(
        CompletableFuture.supplyAsync(task, action -> ApplicationThread.start(process, action)));
  }

  <T> T waitForResult(CompletableFuture<T> future) {
    return fleet.scheduler.runUntilDone(future);
  }
}

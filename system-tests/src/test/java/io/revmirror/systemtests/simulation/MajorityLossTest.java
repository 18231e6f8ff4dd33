package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.engine.batch.CommitAuthor;
import io.revmirror.engine.model.Lease;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.commit.LeaseManager.LeaseCaller;
import io.revmirror.server.service.StoreService;
import io.revmirror.server.validation.CommitException;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@link StoreClient} increments a row while nodes fail. All times are simulated. */
class MajorityLossTest {
  private static final Table<String> ROWS = Table.ofStrings("");
  private static final int NODE_COUNT = 5;

  @AutoClose private final SimulatedFleet fleet;
  private final Machine machine;
  private final Client client;

  MajorityLossTest() throws IOException {
    fleet = new SimulatedFleet(1, NODE_COUNT, 0, MILLISECONDS.toNanos(2));
    machine = new Machine("app", fleet.scheduler, fleet.network);
    client = fleet.configureBuilder(StoreClient.builder(), machine.startProcess()).connect();
    runTask(() -> client.put(ROWS, "count", "0"));
  }

  @ParameterizedTest
  @CsvSource({"false, 8000, 10", "false, 0, 2100", "true, 3000, 3000", "true, 12000, 10"})
  void transactionIsNotQueuedUntilTheMajorityReturns(
      boolean isLeaderPaused, long delayMillis, long maxWaitMillis) {
    List<Integer> pausedIds = new ArrayList<>(fleet.getFollowerIds().subList(0, 2));
    pausedIds.add(isLeaderPaused ? getLeaderId() : fleet.getFollowerIds().get(2));
    pausedIds.forEach(nodeId -> pauseNode(nodeId, delayMillis + maxWaitMillis + 100));
    fleet.scheduler.runForMillis(delayMillis);

    CompletableFuture<?> transaction = startTask(this::incrementCount);
    fleet.scheduler.runForMillis(maxWaitMillis);

    assertThat(transaction).isCompletedExceptionally();
    assertThat(((RevmirrorException) transaction.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.NO_QUORUM);
    fleet.scheduler.runFor(SECONDS.toNanos(5));
    assertThat(runTask(this::incrementCount)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"2000, 2000", "4000, 10"})
  void putIsNotQueuedAtALeaderThatIsPausedWithTheMajority(long delayMillis, long maxWaitMillis) {
    List<Integer> pausedIds = new ArrayList<>(fleet.getFollowerIds().subList(0, 2));
    pausedIds.add(getLeaderId());
    pausedIds.forEach(nodeId -> pauseNode(nodeId, delayMillis + maxWaitMillis + 100));
    fleet.scheduler.runForMillis(delayMillis);

    CompletableFuture<?> put = startTask(() -> client.put(ROWS, "count", "100"));
    fleet.scheduler.runForMillis(maxWaitMillis);

    assertThat(put).isCompletedExceptionally();
    assertThat(((RevmirrorException) put.exceptionNow()).getCode()).isEqualTo(ErrorCode.NO_QUORUM);
    fleet.scheduler.runFor(SECONDS.toNanos(5));
    assertThat(runTask(this::incrementCount)).isEqualTo(1);
  }

  @Test
  void writesAreRefusedAndReadsAnsweredWhileTheDisksOfAMajorityAreStalled() {
    StoreService leader = fleet.getNode(getLeaderId()).getService().join();
    List<Integer> stalledIds = fleet.getFollowerIds().subList(0, 3);
    setDisksStalled(stalledIds, true);
    CompletableFuture<?> acceptedPut = startTask(() -> client.put(ROWS, "accepted", ""));
    fleet.scheduler.runForMillis(2000);
    CompletableFuture<?> heldPut = startTask(() -> client.put(ROWS, "count", "100"));
    fleet.scheduler.runForMillis(1700);
    assertNoQuorum(heldPut);

    Client newClient =
        fleet.configureBuilder(StoreClient.builder(), machine.getProcess()).connect();
    assertThat(runTask(() -> newClient.read(view -> view.get(ROWS, "count")).value()))
        .contains("0");
    CompletableFuture<?> put = startTask(() -> client.put(ROWS, "count", "100"));
    CompletableFuture<?> firstPut = startTask(() -> newClient.put(ROWS, "count", "100"));
    LeaseCaller caller =
        new LeaseCaller(-2, Lease.UNRESTRICTED_SCOPE_ID, CommitAuthor.STORE, () -> {});
    Lease lease = new Lease(1, 1, /* ttlSeconds= */ 60, caller.scopeId(), /* isEnding= */ false);
    CompletableFuture<?> grant = leader.changeLeases(leases -> leases.grantLease(caller, lease));
    fleet.scheduler.runForMillis(100);
    assertNoQuorum(put);
    assertNoQuorum(firstPut);
    assertThat(grant).isCompletedExceptionally();
    assertThat(((CommitException) grant.exceptionNow()).getCode()).isEqualTo(ErrorCode.NO_QUORUM);

    setDisksStalled(stalledIds, false);
    fleet.scheduler.runForMillis(1000);
    assertThat(acceptedPut).isCompleted();
    assertThat(runTask(this::incrementCount)).isEqualTo(1);
  }

  @Test
  void diskStallOfThreeSecondsFailsNoWrite() {
    setDisksStalled(fleet.getFollowerIds(), true);
    List<CompletableFuture<?>> puts = new ArrayList<>();
    for (int count = 0; count < 30; count++) {
      puts.add(startTask(() -> client.put(ROWS, "row", "")));
      fleet.scheduler.runForMillis(100);
    }
    setDisksStalled(fleet.getFollowerIds(), false);
    fleet.scheduler.runForMillis(1000);

    assertThat(puts).allSatisfy(put -> assertThat(put).isCompleted());
  }

  private void setDisksStalled(List<Integer> nodeIds, boolean isStalled) {
    nodeIds.forEach(
        nodeId -> fleet.getNodeMachine(nodeId).getProcess().setPoolPaused("log-writer", isStalled));
  }

  private static void assertNoQuorum(CompletableFuture<?> write) {
    assertThat(write).isCompletedExceptionally();
    assertThat(((RevmirrorException) write.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.NO_QUORUM);
  }

  @Test
  void readWaitsForTheMajority() {
    fleet.getFollowerIds().subList(0, 3).forEach(nodeId -> pauseNode(nodeId, 5000));
    fleet.scheduler.runForMillis(4000);

    assertThat(runTask(() -> client.read(view -> view.get(ROWS, "count")).value())).contains("0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverFailsNoTransaction(boolean isPause) {
    if (isPause) {
      pauseNode(getLeaderId(), 60_000);
    } else {
      fleet.getNodeMachine(getLeaderId()).killProcess();
    }

    for (int count = 1; count <= 50; count++) {
      assertThat(runTask(this::incrementCount)).isEqualTo(count);
      fleet.scheduler.runForMillis(200);
    }
  }

  private int incrementCount() {
    return client
        .transact(
            transaction -> {
              int count = Integer.parseInt(transaction.get(ROWS, "count").orElseThrow()) + 1;
              transaction.put(ROWS, "count", Integer.toString(count));
              return count;
            })
        .value();
  }

  private int getLeaderId() {
    return IntStream.rangeClosed(1, NODE_COUNT)
        .filter(nodeId -> !fleet.getFollowerIds().contains(nodeId))
        .findFirst()
        .orElseThrow();
  }

  private void pauseNode(int nodeId, long durationMillis) {
    fleet.getNodeMachine(nodeId).getProcess().pauseFor(MILLISECONDS.toNanos(durationMillis));
  }

  private <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(
        task, action -> ApplicationThread.start(machine.getProcess(), action));
  }

  private <T> T runTask(Supplier<T> task) {
    CompletableFuture<T> result = startTask(task);
    fleet.scheduler.runUntil(result::isDone, MINUTES.toNanos(1));
    return result.getNow(null);
  }
}

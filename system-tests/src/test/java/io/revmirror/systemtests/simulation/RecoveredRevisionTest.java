package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.StoreClient;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.admin.RecoveryOptions;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.stream.Subscribe;
import io.revmirror.server.service.StoreService;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The revisions of a cluster that an operator has recovered, in simulated time. */
class RecoveredRevisionTest extends RecoveryFixture {
  private final Mirror mirror;
  private final SimulatedDisk.Image oldDisk;

  RecoveredRevisionTest() throws IOException {
    super(3);
    mirror = fleet.configureBuilder(Mirror.builder(), process).start();
    fleet.runInterval(1);
    putThroughNewClient("saved");
    oldDisk = fleet.getNodeMachine(1).getDisk().copyImage();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -20_000})
  void noRevisionIsReusedByTwoRecoveriesFromOneDisk(int clockStepDays) throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).stepWallClock(DAYS.toMillis(clockStepDays)));
    long lostRevision = putThroughNewClient("lost");
    recoverFromOldDisk();
    long firstRevision = putThroughNewClient("lost later");
    recoverFromOldDisk();
    long secondRevision = putThroughNewClient("new");

    assertThat(List.of(firstRevision, secondRevision)).allMatch(next -> next > lostRevision);
    assertThat(
            clockStepDays == 0
                ? secondRevision - firstRevision
                : Math.abs(secondRevision - firstRevision))
        .isGreaterThan(1_000_000);
  }

  @Test
  void aboveRevisionReplacesAClockThatIsBehindALostRecovery() throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).stepWallClock(DAYS.toMillis(1000)));
    recoverFromOldDisk();
    long lostRevision = putThroughNewClient("lost");
    nodeIds.forEach(id -> fleet.getNodeMachine(id).stepWallClock(DAYS.toMillis(-1000)));
    restartWithOldDisk();

    waitForResult(admin.recover(new RecoveryOptions(List.of(), lostRevision, TIMEOUT, _ -> {})));

    assertThat(putThroughNewClient("new")).isGreaterThan(lostRevision);
  }

  @Test
  void oneCorrectClockSuffices() throws IOException {
    recoverFromOldDisk();
    long lostRevision = putThroughNewClient("lost");
    List.of(1, 2).forEach(id -> fleet.getNodeMachine(id).stepWallClock(DAYS.toMillis(-1)));
    recoverFromOldDisk();

    assertThat(putThroughNewClient("new")).isGreaterThan(lostRevision);
  }

  @Test
  void mirrorWithoutLostCommitsContinuesAndRestartsSkipNothing() throws IOException {
    recoverFromOldDisk();
    long revision = putThroughNewClient("new");
    assertThat(readFreshValue()).contains("new");
    assertThat(mirror.getStatistics().reloadCount()).isZero();

    for (int nodeId : nodeIds) {
      fleet.getNodeMachine(nodeId).losePower();
      fleet.startNode(nodeId);
    }
    fleet.scheduler.runUntilDone(admin.waitUntilReady(TIMEOUT));
    assertThat(putThroughNewClient("newer")).isEqualTo(revision + 1);
  }

  @Test
  void processThatSawALostRevisionIsRefused() throws IOException {
    StoreClient client = connectClient();
    long lostRevision = runTask(() -> client.put(ROWS, "key", "lost").revision());
    assertThat(readFreshValue()).contains("lost");
    recoverFromOldDisk();
    putThroughNewClient("new");
    fleet.runInterval(3);

    for (Client refused : List.of(mirror, client)) {
      assertProcessRefused(lostRevision, () -> refused.read(view -> view.get(ROWS, "key")));
      assertProcessRefused(lostRevision, () -> refused.put(ROWS, "key", "refused"));
      assertProcessRefused(lostRevision, () -> refused.waitForPropagation(lostRevision));
    }
  }

  @Test
  void mirrorThatAppliedALostCommitIsRefusedWithoutHavingReadIt() throws IOException {
    long lostRevision = putThroughNewClient("lost");
    recoverFromOldDisk();
    fleet.runInterval(3);

    assertProcessRefused(lostRevision, () -> mirror.readFresh(View::getRevision));
    assertProcessRefused(lostRevision, () -> mirror.put(ROWS, "key", "refused"));
    // The refused process must not block the barriers of others.
    StoreClient client = connectClient();
    long newRevision = putValue(client, "new");
    assertThat(runTask(() -> catchThrowable(() -> client.waitForPropagation(newRevision))))
        .isNull();
  }

  @Test
  void clientThatExpectsThePredecessorUsesTheRecoveredCluster() throws IOException {
    UUID formerId = waitForResult(fleet.getNode(1).getStatus()).clusterId();
    recoverFromOldDisk();

    StoreClient client =
        runTask(
            () ->
                fleet
                    .configureBuilder(StoreClient.builder(), process)
                    .expectedClusterId(formerId)
                    .connect());

    assertThat(readValue(client)).contains("saved");
  }

  @Test
  void lostRevisionIsRefusedAsAMinimumAndAsABarrier() throws IOException {
    long lostRevision = putThroughNewClient("lost");
    recoverFromOldDisk();
    fleet.runInterval(3);
    Mirror restarted = fleet.configureBuilder(Mirror.builder(), process).start();
    fleet.runInterval(2);
    TransactionOptions options = TransactionOptions.DEFAULT.withMinRevision(lostRevision);

    for (Client client : List.of(connectClient(), restarted)) {
      // In the second round, the process has read a later revision.
      for (int round = 0; round < 2; round++) {
        assertRefused(
            ErrorCode.FUTURE_REVISION,
            describeLoss(lostRevision),
            () -> client.waitForPropagation(lostRevision));
        assertLost(lostRevision, () -> client.readAtLeast(lostRevision, View::getRevision));
        assertLost(lostRevision, () -> client.transact(options, body -> body.get(ROWS, "key")));
        assertLost(
            lostRevision, () -> client.write(options, body -> body.put(ROWS, "key", "refused")));
        long revision =
            runTask(() -> client.readAtLeast(lostRevision - 1, View::getRevision).revision());
        assertThat(revision).isGreaterThan(lostRevision);
      }
    }
  }

  @Test
  void mirrorWhoseCacheHasALostCommitLoadsTheKeptHistory() throws IOException {
    Machine machine = new Machine("cached", fleet.scheduler, fleet.network);
    Supplier<Mirror> starter =
        () ->
            fleet
                .configureBuilder(Mirror.builder(), machine.startProcess())
                .cacheDirectory(Path.of("/cache"))
                .start();
    Mirror _ = starter.get();
    long lostRevision = putThroughNewClient("lost");
    fleet.runInterval(2);
    machine.killProcess();
    recoverFromOldDisk();

    Mirror restarted = starter.get();
    List<Message> sentMessages = new ArrayList<>();
    machine
        .getProcess()
        .setSendInterceptor(
            message -> {
              sentMessages.add(message);
              return message;
            });

    assertThat(runTask(() -> restarted.readFresh(view -> view.get(ROWS, "key")).value()))
        .contains("saved");
    assertThat(restarted.getStatistics().digestMismatchCount()).isZero();
    assertThat(sentMessages)
        .as("a subscription that continues the cached copy")
        .anyMatch(
            message ->
                message instanceof Subscribe subscribe && subscribe.revision() == lostRevision);
  }

  @Test
  void lostCommitWhoseReplyFollowsAReadOfTheKeptHistoryIsNotReportedAsSaved() throws IOException {
    RevisionFloor floor = new RevisionFloor();
    Machine writerMachine = new Machine("writer", fleet.scheduler, fleet.network);
    SimulatedProcess writerProcess = writerMachine.startProcess();
    Mirror writer =
        fleet.configureBuilder(Mirror.builder(), writerProcess).revisionFloor(floor).start();
    StoreClient reader =
        runTask(
            () ->
                fleet
                    .configureBuilder(StoreClient.builder(), process)
                    .revisionFloor(floor)
                    .connect());
    fleet.runInterval(1);
    writerProcess.setSendInterceptor(
        message -> {
          if (message instanceof CommitRequest) {
            fleet.network.blockLinks(
                nodeIds.stream().map(fleet::getNodeMachine).toList(),
                List.of(writerMachine),
                MILLISECONDS.toNanos(3500));
          }
          return message;
        });
    CompletableFuture<Long> write = startTask(() -> writer.put(ROWS, "key", "lost").revision());
    fleet.scheduler.runForMillis(300);
    recoverFromOldDisk();
    assertThat(runTask(() -> reader.readFresh(view -> view.get(ROWS, "key")).value()))
        .contains("saved");
    assertThat(write).isNotDone();

    Throwable failure = waitForResult(write.handle((_, error) -> error));

    assertThat(failure).hasCauseInstanceOf(OutcomeUnknownException.class);
    assertThat(List.of(reader, writer)).map(this::readValue).containsOnly(Optional.of("saved"));
  }

  @Test
  void skippedMinimumRevisionRefusesOnlyItsOwnRead() throws IOException {
    long revision = runTask(() -> mirror.read(View::getRevision).revision());
    recoverFromOldDisk();
    assertThat(readFreshValue()).contains("saved");

    assertLost(revision + 1, () -> mirror.readAtLeast(revision + 1, View::getRevision));

    runTask(() -> mirror.put(ROWS, "key", "new"));
    assertThat(readFreshValue()).contains("new");
  }

  @Test
  void noLinearizableReadPrecedesTheSkip() throws IOException {
    long lostRevision = putThroughNewClient("lost");
    restartWithOldDisk();
    List<Long> revisions = new ArrayList<>();
    CompletableFuture<?> readiness =
        startRecovery(admin, List.of()).thenCompose(_ -> admin.waitUntilReady(TIMEOUT));
    while (!readiness.isDone()) {
      for (int nodeId : nodeIds) {
        var _ =
            fleet
                .getNode(nodeId)
                .getService()
                .thenCompose(StoreService::openLinearizableView)
                .thenAccept(
                    view -> {
                      revisions.add(view.getRevision());
                      view.close();
                    });
      }
      fleet.scheduler.runFor(MILLISECONDS.toNanos(1));
    }
    fleet.runInterval(1);

    assertThat(Collections.min(revisions)).isGreaterThan(lostRevision);
  }

  private void recoverFromOldDisk() throws IOException {
    restartWithOldDisk();
    recoverWithout(List.of());
  }

  private void restartWithOldDisk() throws IOException {
    for (int nodeId : nodeIds) {
      fleet.getNodeMachine(nodeId).losePower();
      fleet.getNodeMachine(nodeId).getDisk().wipeFiles();
    }
    fleet.getNodeMachine(1).getDisk().restoreImage(oldDisk);
    for (int nodeId : nodeIds) {
      fleet.startNode(nodeId);
    }
    fleet.runInterval(2);
  }

  private void assertLost(long revision, ThrowingCallable operation) {
    assertRefused(ErrorCode.HISTORY_MISMATCH, describeLoss(revision), operation);
  }

  private static String describeLoss(long revision) {
    return "a recovery has lost the commit of revision " + revision;
  }

  private long putThroughNewClient(String value) {
    long revision =
        runTask(
            () -> {
              try (StoreClient client =
                  fleet.configureBuilder(StoreClient.builder(), process).connect()) {
                return client.put(ROWS, "key", value).revision();
              }
            });
    fleet.runInterval(1);
    return revision;
  }

  private Optional<String> readFreshValue() {
    return runTask(() -> mirror.readFresh(view -> view.get(ROWS, "key")).value());
  }

  private <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, action -> ApplicationThread.start(process, action));
  }
}

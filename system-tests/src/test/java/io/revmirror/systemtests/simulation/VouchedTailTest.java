package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A vouch commits the tail of a former leader's log, which a later leader may have replaced. */
class VouchedTailTest {
  private static final Table<String> ROWS = Table.ofStrings("");
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  private final SimulatedFleet fleet;
  private final SimulatedProcess process;
  private final AdminClient admin;
  private final StoreClient writer;
  private final CommitResult<?> saved;
  private final List<Integer> followerIds;
  private final int leaderId;

  VouchedTailTest() throws IOException {
    fleet = new SimulatedFleet(1, 3, 0, MILLISECONDS.toNanos(2));
    process = new Machine("app", fleet.scheduler, fleet.network).startProcess();
    admin = new DefaultAdminClient(fleet.getEndpoints(), process);
    writer = connectClient();
    putValue(writer, "first");
    // Within the interval of the commit hint, so this commit is in the tail at first.
    saved = runTask(() -> writer.put(ROWS, "key", "saved"));
    followerIds = fleet.getFollowerIds();
    leaderId = NODE_IDS.stream().filter(id -> !followerIds.contains(id)).findAny().orElseThrow();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyProcessesThatSawTheReplacedCommitAreRefused(boolean interruptsFirstVouch)
      throws IOException {
    abandonPut();
    StoreClient revoker = connectClient();
    long lostRevision = putValue(revoker, "lost");
    Mirror mirror = fleet.configureBuilder(Mirror.builder(), process).start();
    assertThat(readValue(mirror)).contains("lost");
    restartWithEmptyDisks(followerIds);
    if (interruptsFirstVouch) {
      var _ = admin.vouch(List.of());
      fleet.scheduler.runUntil(() -> fleet.getNode(leaderId).isLeader(), SECONDS.toNanos(30));
      followerIds.forEach(id -> fleet.getNodeMachine(id).losePower());
      fleet.runInterval(3);
      restartWithEmptyDisks(followerIds);
    }
    vouchWithout(List.of());

    for (Client refused : List.of(revoker, mirror)) {
      String message = "a vouch may have lost the commit of revision " + lostRevision;
      assertRefused(message, () -> refused.read(view -> view.get(ROWS, "key")));
      assertRefused(message, () -> refused.put(ROWS, "key", "refused"));
    }
    assertContinues(writer);
  }

  @Test
  void ambiguousRevisionIsRefusedAsAMinimumAndAsABarrier() throws IOException {
    abandonPut();
    long lostRevision = putValue(connectClient(), "lost");
    restartWithEmptyDisks(followerIds);
    vouchWithout(List.of());
    Mirror mirror = fleet.configureBuilder(Mirror.builder(), process).start();
    fleet.runInterval(2);
    TransactionOptions options = TransactionOptions.DEFAULT.withMinRevision(lostRevision);

    for (Client client : List.of(connectClient(), mirror, writer)) {
      String message = "a vouch may have lost another commit of revision " + lostRevision;
      assertRefused(message, () -> client.transact(options, body -> body.get(ROWS, "key")));
      assertRefused(message, () -> client.readAtLeast(lostRevision, View::getRevision));
      assertRefused(message, () -> client.waitForPropagation(lostRevision));
      assertConfirmsSavedCommit(client);
    }
  }

  @Test
  void idThatWasResolvedAsNotCommittedIsNotResolvedAsCommitted() throws IOException {
    TransactionId id = abandonPut();
    assertThat(runTask(() -> writer.resolveCommit(id)).committed()).isFalse();
    restartWithEmptyDisks(followerIds);
    vouchWithout(List.of());

    assertRefused("may have been reported as not committed", () -> writer.resolveCommit(id));
    Optional<String> value = readValue(writer);
    // A known issue: journal/bug-vouch-applies-abandoned-write.md.
    ExpectedFailure.assertFails("abandoned", () -> assertThat(value).contains("saved"));
  }

  @Test
  void vouchWithAnIntactMajorityConfirmsTheTail() throws IOException {
    NODE_IDS.forEach(id -> fleet.getNodeMachine(id).losePower());
    startNodes(followerIds);
    vouchWithout(List.of(leaderId));

    assertConfirmsSavedCommit(connectClient());
    assertContinues(writer);
  }

  @Test
  void processThatSawTheTailInItsOwnTermContinuesAfterALostElection() throws IOException {
    fleet.getNodeMachine(leaderId).losePower();
    fleet.runInterval(3);
    assertThat(readValue(writer)).contains("saved");
    restartWithEmptyDisks(followerIds);
    vouchWithout(List.of());

    assertThat(readValue(connectClient())).contains("saved");
    assertContinues(writer);
  }

  @Test
  void rolledBackMajorityRefusesTheProcessButNotItsRevision() throws IOException {
    Machine rolledBack = fleet.getNodeMachine(followerIds.getFirst());
    SimulatedDisk.Image image = rolledBack.getDisk().copyImage();
    abandonPut();
    StoreClient revoker = connectClient();
    long lostRevision = putValue(revoker, "lost");
    followerIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    rolledBack.getDisk().restoreImage(image);
    startNodes(List.of(leaderId, followerIds.getFirst()));
    vouchWithout(List.of(followerIds.getLast()));

    assertRefused("a vouch may have lost the commit", () -> revoker.read(View::getRevision));
    Throwable refusal =
        runTask(() -> catchThrowable(() -> writer.waitForPropagation(lostRevision)));
    // A known issue: journal/bug-vouch-applies-abandoned-write.md.
    ExpectedFailure.assertFails("not to be null", () -> assertThat(refusal).isNotNull());
    Throwable guardFailure = runTask(() -> catchThrowable(() -> putWithGuard(lostRevision)));
    ExpectedFailure.assertFails("not to be null", () -> assertThat(guardFailure).isNotNull());
  }

  @Test
  void refusalDoesNotClaimThatAKeptCommitIsLost() throws IOException {
    fleet.getNodeMachine(leaderId).losePower();
    fleet.runInterval(3);
    StoreClient reader = connectClient();
    assertThat(readValue(reader)).contains("saved");
    restartWithEmptyDisks(followerIds);
    vouchWithout(List.of());

    assertThat(readValue(connectClient())).contains("saved");
    assertRefused(
        "a vouch may have lost the commit of revision " + saved.revision(),
        () -> reader.read(View::getRevision));
  }

  @Test
  void guardOnTheModRevisionOfAReplacedCommitFails() throws IOException {
    abandonPut();
    long lostRevision = putValue(connectClient(), "lost");
    restartWithEmptyDisks(followerIds);
    vouchWithout(List.of());
    assertThat(readValue(writer)).contains("abandoned");

    Throwable refusal = runTask(() -> catchThrowable(() -> putWithGuard(lostRevision)));
    assertThat(refusal).isNotNull().asString().contains("GUARD_FAILED");
    assertRefused("expected at modRevision", () -> putWithGuard(lostRevision));
    assertThat(readValue(writer)).contains("abandoned");
  }

  @Test
  void guardOnAFreshlyReadRowOfTheTailSucceedsAfterOneRetry() throws IOException {
    abandonPut();
    restartWithEmptyDisks(followerIds);
    vouchWithout(List.of());

    long ambiguousRevision = readModRevision();
    assertRefused("expected at modRevision", () -> putWithGuard(ambiguousRevision));
    long modRevision = readModRevision();
    runTask(() -> putWithGuard(modRevision));
    assertThat(readValue(writer)).contains("edited");
  }

  @Test
  void guardOnTheTailSucceedsAtOnceWithAnIntactMajority() throws IOException {
    NODE_IDS.forEach(id -> fleet.getNodeMachine(id).losePower());
    startNodes(followerIds);
    vouchWithout(List.of(leaderId));

    runTask(() -> putWithGuard(saved.revision()));
    assertThat(readValue(writer)).contains("edited");
  }

  private long readModRevision() {
    return runTask(() -> writer.readFresh(view -> view.find(ROWS.selectAll())))
        .value()
        .getFirst()
        .modRevision();
  }

  private long putWithGuard(long modRevision) {
    return writer
        .write(
            TransactionOptions.DEFAULT,
            transaction -> {
              transaction.requireModRevision(ROWS, "key", modRevision);
              transaction.put(ROWS, "key", "edited");
            })
        .revision();
  }

  /** Leaves a put in the log of the stopped leader only, and lets the followers elect another. */
  private TransactionId abandonPut() throws IOException {
    fleet.runInterval(1);
    followerIds.forEach(id -> fleet.getNodeMachine(id).killProcess());
    OutcomeUnknownException unknown =
        runTask(
            () ->
                catchThrowableOfType(
                    OutcomeUnknownException.class, () -> writer.put(ROWS, "key", "abandoned")));
    fleet.getNodeMachine(leaderId).killProcess();
    startNodes(followerIds);
    return unknown.getTransactionId();
  }

  private void restartWithEmptyDisks(List<Integer> emptyIds) throws IOException {
    NODE_IDS.forEach(id -> fleet.getNodeMachine(id).killProcess());
    for (int id : emptyIds) {
      fleet.getNodeMachine(id).losePower();
      fleet.getNodeMachine(id).getDisk().wipeFiles();
    }
    startNodes(NODE_IDS);
  }

  private void startNodes(List<Integer> nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      fleet.startNode(nodeId);
    }
    fleet.runInterval(3);
  }

  private void vouchWithout(List<Integer> absentIds) {
    fleet.scheduler.runUntilDone(admin.vouch(absentIds));
    fleet.runInterval(10);
  }

  private void assertConfirmsSavedCommit(Client client) {
    assertThat(runTask(() -> catchThrowable(() -> client.waitForPropagation(saved.revision()))))
        .isNull();
    assertThat(runTask(() -> client.readAtLeast(saved.revision(), View::getRevision)).revision())
        .isGreaterThan(saved.revision());
    assertThat(runTask(() -> client.resolveCommit(saved.transactionId())).revision())
        .isEqualTo(saved.revision());
  }

  private void assertContinues(Client client) {
    putValue(client, "new");
    assertThat(readValue(client)).contains("new");
  }

  private void assertRefused(String message, ThrowingCallable operation) {
    assertThat(runTask(() -> catchThrowable(operation)))
        .isInstanceOf(RevmirrorException.class)
        .hasMessageContaining(message);
  }

  private StoreClient connectClient() {
    return runTask(() -> fleet.configureBuilder(StoreClient.builder(), process).connect());
  }

  private long putValue(Client client, String value) {
    return runTask(() -> client.put(ROWS, "key", value).revision());
  }

  private Optional<String> readValue(Client client) {
    return runTask(() -> client.readFresh(view -> view.get(ROWS, "key")).value());
  }

  private <T> T runTask(Supplier<T> task) {
    return fleet.scheduler.runUntilDone(
        CompletableFuture.supplyAsync(task, action -> ApplicationThread.start(process, action)));
  }
}

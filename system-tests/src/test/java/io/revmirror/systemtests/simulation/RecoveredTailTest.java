package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.client.admin.RecoveryReport;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.engine.ExpectedFailure;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.server.quota.Quotas;
import io.revmirror.server.service.StoreService;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery commits the tail of a former leader's log, which a later leader may have replaced. */
class RecoveredTailTest extends RecoveryFixture {
  private final StoreClient writer;
  private final CommitResult<?> saved;
  private final List<Integer> followerIds;
  private final int leaderId;

  RecoveredTailTest() throws IOException {
    super(3);
    writer = connectClient();
    putValue(writer, "first");
    // Within the interval of the commit hint, so this commit is in the tail at first.
    saved = runTask(() -> writer.put(ROWS, "key", "saved"));
    followerIds = fleet.getFollowerIds();
    leaderId = nodeIds.stream().filter(id -> !followerIds.contains(id)).findAny().orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyProcessesThatSawTheReplacedCommitAreRefused(boolean interruptsFirstRecovery)
      throws IOException {
    abandonPut();
    StoreClient revoker = connectClient();
    long lostRevision = putValue(revoker, "lost");
    Mirror mirror = fleet.configureBuilder(Mirror.builder(), process).start();
    assertThat(readValue(mirror)).contains("lost");
    restartWithEmptyDisks(followerIds);
    if (interruptsFirstRecovery) {
      Machine adminMachine = new Machine("admin", fleet.scheduler, fleet.network);
      var _ =
          startRecovery(
              new DefaultAdminClient(fleet.getEndpoints(), adminMachine.startProcess()), List.of());
      fleet.scheduler.runUntil(() -> fleet.getNode(leaderId).isLeader(), SECONDS.toNanos(30));
      adminMachine.killProcess();
      followerIds.forEach(id -> fleet.getNodeMachine(id).losePower());
      fleet.runInterval(3);
      restartWithEmptyDisks(followerIds);
    }
    recoverWithout(List.of());

    for (Client refused : List.of(revoker, mirror)) {
      assertProcessRefused(lostRevision, () -> refused.read(view -> view.get(ROWS, "key")));
      assertProcessRefused(lostRevision, () -> refused.put(ROWS, "key", "refused"));
    }
    assertContinues(writer);
  }

  @Test
  void ambiguousRevisionIsRefusedAsAMinimumAndAsABarrier() throws IOException {
    abandonPut();
    long lostRevision = putValue(connectClient(), "lost");
    restartWithEmptyDisks(followerIds);
    recoverWithout(List.of());
    Mirror mirror = fleet.configureBuilder(Mirror.builder(), process).start();
    fleet.runInterval(2);
    TransactionOptions options = TransactionOptions.DEFAULT.withMinRevision(lostRevision);

    for (Client client : List.of(connectClient(), mirror, writer)) {
      String message = "a recovery may have lost another commit of revision " + lostRevision;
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
    recoverWithout(List.of());

    assertRefused("may have been reported as not committed", () -> writer.resolveCommit(id));
    Optional<String> value = readValue(writer);
    // A known issue: journal/recover.md.
    ExpectedFailure.assertFails("abandoned", () -> assertThat(value).contains("saved"));
  }

  @Test
  void recoveryWithAnIntactMajorityConfirmsTheTail() throws IOException {
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    startNodes(followerIds);
    recoverWithout(List.of(leaderId));

    assertConfirmsSavedCommit(connectClient());
    assertContinues(writer);
  }

  @Test
  void processThatSawTheTailInItsOwnTermContinuesAfterALostElection() throws IOException {
    fleet.getNodeMachine(leaderId).losePower();
    fleet.runInterval(3);
    assertThat(readValue(writer)).contains("saved");
    restartWithEmptyDisks(followerIds);
    recoverWithout(List.of());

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
    recoverWithout(List.of(followerIds.getLast()));

    assertProcessRefused(lostRevision, () -> revoker.read(View::getRevision));
    Throwable refusal =
        runTask(() -> catchThrowable(() -> writer.waitForPropagation(lostRevision)));
    // A known issue: journal/recover.md.
    ExpectedFailure.assertFails("not to be null", () -> assertThat(refusal).isNotNull());
    assertRefused("expected at modRevision", () -> putWithGuard(lostRevision));
  }

  @Test
  void guardOnTheModRevisionOfAReplacedCommitFails() throws IOException {
    abandonPut();
    long lostRevision = putValue(connectClient(), "lost");
    restartWithEmptyDisks(followerIds);
    recoverWithout(List.of());
    assertThat(readValue(writer)).contains("abandoned");

    Throwable refusal = runTask(() -> catchThrowable(() -> putWithGuard(lostRevision)));
    assertThat(refusal).isNotNull().asString().contains("GUARD_FAILED");
    assertRefused("expected at modRevision", () -> putWithGuard(lostRevision));
    assertThat(readValue(writer)).contains("abandoned");
  }

  @Test
  void processThatFirstSawAKeptCommitUnderALostLeaderContinues() throws IOException {
    fleet.getNodeMachine(leaderId).losePower();
    fleet.runInterval(3);
    StoreClient reader = connectClient();
    assertThat(readValue(reader)).contains("saved");
    restartWithEmptyDisks(followerIds);
    recoverWithout(List.of());

    assertContinues(reader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tailIsRenumberedOnceAndThenAcceptsGuards(boolean hasIntactMajority) throws IOException {
    RecoveryReport report;
    if (hasIntactMajority) {
      rebootOnly(followerIds);
      report = recoverWithout(List.of(leaderId));
    } else {
      restartWithEmptyDisks(followerIds);
      report = recoverWithout(List.of());
    }
    long modRevision = readModRevision();
    rebootOnly(hasIntactMajority ? followerIds : nodeIds);

    assertThat(report.tailKeys()).containsExactly(Keys.fromString("key"));
    assertThat(readModRevision()).isEqualTo(modRevision).isGreaterThan(saved.revision());
    assertRefused("expected at modRevision", () -> putWithGuard(saved.revision()));
    assertThat(runTask(() -> putWithGuard(modRevision))).isEqualTo(modRevision + 1);
  }

  @Test
  void confirmedRowsKeepTheirRevisions() throws IOException {
    fleet.runInterval(3);
    restartWithEmptyDisks(followerIds);

    assertThat(recoverWithout(List.of()).tailKeys()).isEmpty();

    runTask(() -> putWithGuard(saved.revision()));
    assertThat(readValue(writer)).contains("edited");
  }

  /** The rows take several steps of the scan, and exceed the limit of a commit and the quota. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 9})
  void renumberingOutlastsItsLeaderAndKeepsValuesAndIndexes(int survivingCommitCount)
      throws IOException {
    runTask(() -> writer.createIndex(IndexSpec.of("by_tag", "large/", IndexField.ofJson("/tag"))));
    String value = "{\"tag\":\"a\",\"text\":\"" + "x".repeat(1_000_000) + "\"}";
    List<String> keys = IntStream.range(0, 10).mapToObj(index -> "large/" + index).toList();
    keys.forEach(key -> runTask(() -> writer.put(ROWS, key, value)));
    fleet.runInterval(1);
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    for (int nodeId : nodeIds) {
      fleet.getNodeMachine(nodeId).getDisk().delete(Path.of("/data/commit-hint"));
    }
    followerIds.forEach(this::wipeDisk);
    for (int nodeId : nodeIds) {
      fleet.startNode(
          nodeId, _ -> new Quotas(1 << 20, Quotas.UNLIMITED_BYTES, Quotas.UNLIMITED_BYTES));
    }
    CompletableFuture<RecoveryReport> recovery = startRecovery(admin, List.of());
    waitForRenumberedCommits(survivingCommitCount);
    assertThat(fleet.getNode(leaderId).isLeader()).isFalse();
    fleet.getNodeMachine(leaderId).killProcess();
    startNodes(List.of(leaderId));

    RecoveryReport report = waitForResult(recovery);

    assertThat(report.tailKeys()).hasSize(keys.size() + 1);
    List<Row<String>> rows =
        runTask(() -> writer.readFresh(view -> view.find(ROWS.selectAll())).value());
    assertThat(rows).allMatch(row -> row.modRevision() > report.plan().lastRevision());
    assertThat(rows).filteredOn(row -> row.value().equals(value)).map(Row::key).isEqualTo(keys);
    assertThat(waitForResult(admin.verify(TIMEOUT))).allMatch(reply -> reply.problems().isEmpty());
  }

  /** The revisions descend in key order, and the large rows take several steps. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12, 25})
  void renumberingKeepsTheOrderOfRevisionsAcrossACrash(int survivingCommitCount)
      throws IOException {
    for (int index = 0; index < 30; index++) {
      String key = "queue/" + (19 - index % 20);
      String value = "x".repeat(index % 2 == 0 ? 1_000_000 : 1);
      runTask(() -> writer.put(ROWS, key, value));
    }
    List<Long> oldRevisions = listRowRevisions();
    fleet.runInterval(1);
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    fleet.getNodeMachine(leaderId).getDisk().delete(Path.of("/data/commit-hint"));
    followerIds.forEach(this::wipeDisk);
    startNodes(nodeIds);
    CompletableFuture<RecoveryReport> recovery = startRecovery(admin, List.of());
    long firstRevision = waitForRenumberedCommits(survivingCommitCount);
    fleet.getNodeMachine(leaderId).killProcess();
    startNodes(List.of(leaderId));

    long committedRevision = waitForResult(recovery).plan().committedRevision();

    assertThat(oldRevisions)
        .filteredOn(revision -> revision > committedRevision)
        .hasSizeGreaterThan(39);
    assertThat(listRowRevisions())
        .isEqualTo(
            oldRevisions.stream()
                .map(old -> old > committedRevision ? firstRevision + old - committedRevision : old)
                .toList());
  }

  /** The nodes report about 600 KB of free space, so the renumbering stops at the large row. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readInsideARenumberingReturnsNoRevisionsOfTheTail(boolean usesMirror) throws IOException {
    runTask(() -> writer.put(ROWS, "queue/holder", "small"));
    runTask(() -> writer.put(ROWS, "queue/waiter", "x".repeat(1_000_000)));
    Random random = new Random(1);
    for (String key : List.of("rows/1", "rows/2", "rows/3", "rows/4")) {
      byte[] incompressibleValue = new byte[1_000_000];
      random.nextBytes(incompressibleValue);
      runTask(() -> writer.put(ROWS.toRawKey(key), incompressibleValue));
    }
    nodeIds.forEach(id -> fleet.getNodeMachine(id).losePower());
    fleet.getNodeMachine(leaderId).getDisk().delete(Path.of("/data/commit-hint"));
    followerIds.forEach(this::wipeDisk);
    AtomicReference<Quotas> quotas =
        new AtomicReference<>(new Quotas(Quotas.UNLIMITED_BYTES, Quotas.UNLIMITED_BYTES, 1));
    for (int nodeId : nodeIds) {
      fleet.startNode(nodeId, _ -> quotas.get());
    }
    fleet.runInterval(3);
    CompletableFuture<RecoveryReport> recovery = startRecovery(admin, List.of());
    long skipRevision = waitForRenumberedCommits(0);
    fleet.runInterval(5);
    quotas.set(new Quotas(Quotas.UNLIMITED_BYTES, Quotas.UNLIMITED_BYTES, 1_880_000));
    fleet.runInterval(5);
    assertThat(recovery).isNotDone();
    Client reader =
        usesMirror
            ? runTask(() -> fleet.configureBuilder(Mirror.builder(), process).connect())
            : connectClient();
    Query<String> queue = ROWS.selectPrefix("queue/");

    assertThat(runTask(() -> reader.read(view -> view.getRow(ROWS, "queue/holder"))).value())
        .hasValueSatisfying(row -> assertThat(row.createRevision()).isGreaterThan(skipRevision));
    for (Function<View, ?> read :
        List.<Function<View, ?>>of(
            view -> view.getRow(ROWS, "queue/waiter"),
            view -> view.getRow(ROWS.toRawKey("queue/waiter")),
            view -> view.find(queue),
            view -> view.findPage(queue),
            view -> {
              view.forEach(queue, _ -> {});
              return 0;
            })) {
      assertRefused(ErrorCode.NOT_READY, "renumber", () -> reader.read(read));
      assertRefused(ErrorCode.NOT_READY, "renumber", () -> reader.transact(read::apply));
    }
    assertThat(runTask(() -> reader.read(view -> view.get(ROWS, "queue/waiter"))).value())
        .isPresent();

    quotas.set(Quotas.UNLIMITED);
    waitForResult(recovery);
    assertThat(runTask(() -> reader.readFresh(view -> view.find(queue))).value())
        .map(Row::createRevision)
        .hasSize(2)
        .isSorted();
  }

  /** Returns the revision to which the source has skipped. */
  private long waitForRenumberedCommits(int commitCount) {
    waitForResult(fleet.getNode(leaderId).getRestart());
    StoreService source = waitForResult(fleet.getNode(leaderId).getService());
    fleet.scheduler.runUntil(
        () ->
            !source.getSkippedRanges().isEmpty()
                && source.getFeed().getRevision()
                    >= source.getSkippedRanges().getLast().beforeRevision() + commitCount,
        TIMEOUT.toNanos());
    return source.getSkippedRanges().getLast().beforeRevision();
  }

  /** Returns the create and the mod revision of each row, in key order. */
  private List<Long> listRowRevisions() {
    return runTask(() -> writer.readFresh(view -> view.find(ROWS.selectAll()))).value().stream()
        .flatMap(row -> Stream.of(row.createRevision(), row.modRevision()))
        .toList();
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
}

package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.TransactionOptions;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.testkit.ApplicationThread;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Five nodes lose power while mirrors commit, and up to two never return. Each transaction inserts
 * a receipt and increments one counter.
 */
class RecoveryUnderLoadTest extends RecoveryFixture {
  private static final int MIRROR_COUNT = 3;
  private static final int THREADS_PER_MIRROR = 3;

  private final Set<String> savedReceipts = new HashSet<>();
  private final Map<String, TransactionId> unknownIdsByReceipt = new HashMap<>();
  private final List<RevmirrorException> permanentFailures = new ArrayList<>();
  private boolean isStopping;
  private int runningThreadCount;
  private int receiptCount;

  RecoveryUnderLoadTest() throws IOException {
    super(5);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void mirrorsContinueAndEveryOutcomeIsExact(int seed) throws IOException {
    Random random = new Random(seed);
    List<Mirror> mirrors = new ArrayList<>();
    for (int index = 0; index < MIRROR_COUNT; index++) {
      Mirror mirror = runTask(() -> fleet.configureBuilder(Mirror.builder(), process).connect());
      mirrors.add(mirror);
      for (int thread = 0; thread < THREADS_PER_MIRROR; thread++) {
        runningThreadCount++;
        ApplicationThread.start(process, () -> commitUntilStopped(mirror));
      }
    }
    fleet.scheduler.runForMillis(300 + random.nextInt(1500));
    List<Integer> shuffledIds = new ArrayList<>(nodeIds);
    Collections.shuffle(shuffledIds, random);
    int absentCount = 1 + seed % 2;
    for (int nodeId : shuffledIds) {
      fleet.getNodeMachine(nodeId).losePower();
      fleet.scheduler.runForMillis(random.nextInt(4));
    }
    startNodes(shuffledIds.subList(absentCount, shuffledIds.size()));

    recoverWithout(shuffledIds.subList(0, absentCount));

    for (Mirror mirror : mirrors) {
      putValue(mirror, "after the recovery");
      assertThat(mirror.getStatistics().reloadCount()).isZero();
    }
    isStopping = true;
    assertThat(fleet.scheduler.runUntil(() -> runningThreadCount == 0, TIMEOUT.toNanos())).isTrue();
    assertThat(permanentFailures).isEmpty();
    assertThat(savedReceipts).isNotEmpty();
    StoreClient client = connectClient();
    unknownIdsByReceipt.forEach(
        (receipt, id) -> {
          if (runTask(() -> client.resolveCommit(id)).committed()) {
            savedReceipts.add(receipt);
          }
        });
    mirrors.forEach(this::assertHasExactlySavedCommits);
    assertHasExactlySavedCommits(client);
  }

  private void commitUntilStopped(Mirror mirror) {
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(2));
    while (!isStopping) {
      String receipt = "receipt/" + receiptCount++;
      try {
        mirror.write(
            options,
            transaction -> {
              int count = Integer.parseInt(transaction.get(ROWS, "count").orElse("0"));
              transaction.put(ROWS, "count", String.valueOf(count + 1));
              transaction.put(ROWS, receipt, "");
            });
        savedReceipts.add(receipt);
      } catch (OutcomeUnknownException e) {
        unknownIdsByReceipt.put(receipt, e.getTransactionId());
      } catch (RevmirrorException e) {
        if (!e.isRetryable()) {
          permanentFailures.add(e);
        }
        ApplicationThread.sleepFor(process, MILLISECONDS.toNanos(100));
      }
    }
    runningThreadCount--;
  }

  private void assertHasExactlySavedCommits(Client client) {
    List<Row<String>> rows =
        runTask(() -> client.readFresh(view -> view.find(ROWS.selectAll())).value());
    assertThat(rows.stream().map(Row::key).filter(key -> key.startsWith("receipt/")))
        .containsExactlyInAnyOrderElementsOf(savedReceipts);
    assertThat(rows)
        .filteredOn(row -> row.key().equals("count"))
        .map(Row::value)
        .containsExactly(String.valueOf(savedReceipts.size()));
  }
}

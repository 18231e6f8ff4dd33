package io.revmirror.systemtests.simulation;

import static io.revmirror.server.quota.Quotas.UNLIMITED_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.RejectedException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.engine.disk.SimulatedDisk;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.snapshot.SnapshotRequest;
import io.revmirror.server.quota.Quotas;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only one follower has a disk quota, and its checkpoint is overdue. All times are simulated. */
class OverdueCheckpointTest {
  private static final List<byte[]> KEYS =
      IntStream.range(0, 200).mapToObj(index -> ("x".repeat(500) + index).getBytes(UTF_8)).toList();

  @AutoClose private final SimulatedFleet fleet;
  private final SimulatedProcess clientProcess;
  private final Client client;
  private SimulatedProcess followerProcess;
  private SimulatedDisk followerDisk;
  private Quotas quotas = Quotas.UNLIMITED;

  OverdueCheckpointTest() throws IOException {
    fleet = new SimulatedFleet(1, 3, 0, MILLISECONDS.toNanos(2));
    clientProcess = new Machine("app", fleet.scheduler, fleet.network).startProcess();
    client = fleet.configureBuilder(StoreClient.builder(), clientProcess).connect();
  }

  @BeforeEach
  void exceedQuotaOfFollower() throws IOException {
    int nodeId = fleet.getFollowerIds().getLast();
    fleet.getNodeMachine(nodeId).killProcess();
    fleet.startNode(nodeId, _ -> quotas);
    followerDisk = fleet.getNodeMachine(nodeId).getDisk();
    followerProcess = fleet.getNodeMachine(nodeId).getProcess();
    fleet.runInterval(2);
    followerProcess.setPoolPaused("checkpoint-writer", true);
    assertThat(runWrites(() -> KEYS.forEach(key -> client.put(key, createRandomValue()))))
        .isEmpty();
    quotas = new Quotas(UNLIMITED_BYTES, 1 << 20, UNLIMITED_BYTES);
    fleet.runInterval(3);
    assertThat(fleet.getFollowerIds()).contains(nodeId);
  }

  @Test
  void leaderDelaysBulkDeletesUntilTheFollowerHasWrittenItsCheckpoint() {
    assertThat(deleteRows(KEYS)).contains(ErrorCode.OVERLOADED);
    fleet.runInterval(50);
    assertThat(deleteRows(KEYS)).contains(ErrorCode.OVERLOADED);

    followerProcess.setPoolPaused("checkpoint-writer", false);
    fleet.runInterval(2);
    assertThat(deleteRows(KEYS)).isEmpty();
  }

  @Test
  void followerWithAStalledLogDelaysBulkDeletesOnlyUntilTheTimeout() {
    followerProcess.setPoolPaused("log-writer", true);
    assertThat(deleteRows(KEYS.subList(0, 1))).isEmpty();
    assertThat(deleteRows(KEYS)).contains(ErrorCode.OVERLOADED);

    fleet.runInterval(46);
    assertThat(deleteRows(KEYS)).isEmpty();
  }

  @Test
  void failingCheckpointDelaysBulkDeletesBeyondTheTimeoutOnlyOnAnAlmostFullDisk() {
    followerDisk.setCapacityBytes(followerDisk.getUsedBytes() + (1 << 20));
    followerProcess.setPoolPaused("checkpoint-writer", false);
    quotas = new Quotas(UNLIMITED_BYTES, 1 << 20, 1 << 20);
    fleet.runInterval(50);
    assertThat(deleteRows(KEYS)).contains(ErrorCode.OVERLOADED);

    quotas = new Quotas(UNLIMITED_BYTES, 1 << 20, 2 << 20);
    fleet.runInterval(2);
    assertThat(deleteRows(KEYS)).isEmpty();
  }

  @Test
  void bulkDeleteThatFitsInTheLastFreeSpaceSucceeds() {
    limitFreeSpaceOfLargeLog(6 << 20);

    assertThat(retryBulkDelete()).isEmpty();
  }

  @Test
  void deletesThatFitDoNotWaitForACheckpointThatDoesNot() {
    List<List<byte[]>> batches = insertKeyBatches(25);
    limitFreeSpaceOfLargeLog(6 << 20);
    fleet.runInterval(5);

    List<Optional<ErrorCode>> results =
        batches.stream()
            .flatMap(List::stream)
            .gather(Gatherers.windowFixed(50))
            .map(this::deleteRows)
            .toList();

    assertThat(results).containsOnly(Optional.empty());
  }

  @Test
  void bulkDeleteThatNeedsHalfOfTheLastFreeSpaceSucceeds() {
    List<List<byte[]>> batches = insertKeyBatches(30);
    limitFreeSpaceOfLargeLog(6 << 20);
    assertThat(retryBulkDelete()).isEmpty();

    Optional<ErrorCode> refusal = deleteBatches(batches);

    assertThat(refusal).isEmpty();
  }

  @Test
  void bulkDeletesDoNotFillADiskWhoseCheckpointIsNotOverdue() {
    int nodeId = fleet.getFollowerIds().getLast();
    followerProcess.setPoolPaused("checkpoint-writer", false);
    List<List<byte[]>> batches = insertKeyBatches(50);
    insertLargeRows();
    assertThat(runWrites(this::compactHistory)).isEmpty();
    assertThat(
            fleet.scheduler.runUntil(
                () -> followerDisk.getUsedBytes() < 57_000_000, SECONDS.toNanos(120)))
        .isTrue();
    limitFreeSpace(3 << 20);

    Optional<ErrorCode> refusal = deleteBatches(batches);

    assertThat(fleet.getNode(nodeId).isReady()).isTrue();
    assertThat(refusal).contains(ErrorCode.OVERLOADED);
    assertThat(deleteRows(KEYS.subList(0, 1))).isEmpty();
  }

  @Test
  void smallDeletesAndRefusalsDoNotFillTheLastMebibyte() {
    int nodeId = fleet.getFollowerIds().getLast();
    followerProcess.setPoolPaused("checkpoint-writer", false);
    List<List<byte[]>> batches = insertKeyBatches(25);
    insertLargeRows();
    assertThat(runWrites(this::compactHistory)).isEmpty();
    assertThat(
            fleet.scheduler.runUntil(
                () -> followerDisk.getUsedBytes() < 54_000_000, SECONDS.toNanos(120)))
        .isTrue();
    limitFreeSpace(1 << 20);

    List<Optional<ErrorCode>> results =
        batches.stream()
            .flatMap(List::stream)
            .gather(Gatherers.windowFixed(10))
            .map(this::deleteRows)
            .toList();

    assertThat(fleet.getNode(nodeId).isReady()).isTrue();
    assertThat(results).contains(Optional.empty(), Optional.of(ErrorCode.OVERLOADED));
  }

  @Test
  void logThatADownloadWillReplaceDoesNotRefuseGrowingWrites() throws IOException {
    int nodeId = fleet.getFollowerIds().getLast();
    fleet.getNodeMachine(nodeId).killProcess();
    assertThat(retryBulkDelete()).isEmpty();
    assertThat(runWrites(() -> KEYS.forEach(_ -> client.put(KEYS.getFirst(), createRandomValue()))))
        .isEmpty();
    assertThat(runWrites(this::compactHistory)).isEmpty();
    for (int otherId : IntStream.rangeClosed(1, 3).filter(id -> id != nodeId).toArray()) {
      SimulatedDisk disk = fleet.getNodeMachine(otherId).getDisk();
      assertThat(
              fleet.scheduler.runUntil(() -> disk.getUsedBytes() < 1 << 20, SECONDS.toNanos(120)))
          .isTrue();
    }
    fleet.startNode(nodeId, _ -> quotas);
    CompletableFuture<Void> downloadStart = new CompletableFuture<>();
    SimulatedProcess process = fleet.getNodeMachine(nodeId).getProcess();
    process.setSendInterceptor(
        message -> {
          if (message instanceof SnapshotRequest) {
            process.setPoolPaused("storage-background", true);
            downloadStart.complete(null);
          }
          return message;
        });
    assertThat(fleet.scheduler.runUntil(downloadStart::isDone, SECONDS.toNanos(60))).isTrue();

    Optional<ErrorCode> refusal =
        runWrites(() -> KEYS.forEach(key -> client.put(key, new byte[1])));

    assertThat(refusal).isEmpty();
    assertThat(runWrites(() -> KEYS.forEach(key -> client.put(key, createRandomValue()))))
        .as("data beyond the quota of the downloading follower")
        .contains(ErrorCode.QUOTA_EXCEEDED);
  }

  private void compactHistory() {
    try (AdminClient admin = new DefaultAdminClient(fleet.getEndpoints(), clientProcess)) {
      admin.compact(Duration.ofSeconds(60)).join();
    }
  }

  /** Adds 50 MB of rows, so that no checkpoint fits in the follower's {@code freeBytes}. */
  private void limitFreeSpaceOfLargeLog(int freeBytes) {
    quotas = Quotas.UNLIMITED;
    assertThat(retryBulkDelete()).isEmpty();
    assertThat(runWrites(() -> KEYS.forEach(key -> client.put(key, new byte[1])))).isEmpty();
    insertLargeRows();
    limitFreeSpace(freeBytes);
    assertThat(deleteRows(KEYS)).contains(ErrorCode.OVERLOADED);
  }

  private void insertLargeRows() {
    byte[] value = new byte[250_000];
    for (int index = 0; index < 200; index++) {
      byte[] key = ("large/" + index).getBytes(UTF_8);
      fleet.scheduler.getRandom().nextBytes(value);
      assertThat(runWrites(() -> client.put(key, value.clone()))).isEmpty();
    }
  }

  private void limitFreeSpace(int freeBytes) {
    long capacityBytes = followerDisk.getUsedBytes() + freeBytes;
    followerDisk.setCapacityBytes(capacityBytes);
    quotas = new Quotas(UNLIMITED_BYTES, capacityBytes / 5 * 2, capacityBytes / 5 * 2);
    followerProcess.setPoolPaused("checkpoint-writer", false);
    // A refused insert shows that the leader has the follower's report.
    Runnable insert = () -> client.put(Arrays.copyOf(createRandomValue(), 16), createRandomValue());
    for (int attempt = 0; attempt < 60 && runWrites(insert).isEmpty(); attempt++) {
      fleet.runInterval(1);
    }
  }

  /** Removes the quota, and inserts batches of rows whose deletion logs about 100 KB each. */
  private List<List<byte[]>> insertKeyBatches(int batchCount) {
    quotas = Quotas.UNLIMITED;
    assertThat(retryBulkDelete()).isEmpty();
    List<List<byte[]>> batches =
        IntStream.range(0, batchCount)
            .mapToObj(_ -> KEYS.stream().map(_ -> Arrays.copyOf(createRandomValue(), 500)).toList())
            .toList();
    for (List<byte[]> keys : batches) {
      Runnable insert =
          () -> client.write(transaction -> keys.forEach(key -> transaction.put(key, new byte[1])));
      assertThat(runWrites(insert)).isEmpty();
    }
    return batches;
  }

  /** Deletes one batch a second, and returns the first refusal, if any. */
  private Optional<ErrorCode> deleteBatches(List<List<byte[]>> batches) {
    for (List<byte[]> keys : batches) {
      Optional<ErrorCode> refusal = deleteRows(keys);
      if (refusal.isPresent()) {
        return refusal;
      }
      fleet.runInterval(1);
    }
    return Optional.empty();
  }

  /** Deletes {@link #KEYS} with retries for two minutes, and returns the last refusal, if any. */
  private Optional<ErrorCode> retryBulkDelete() {
    long deadlineNanos = clientProcess.nanoTime() + SECONDS.toNanos(120);
    Optional<ErrorCode> refusal = deleteRows(KEYS);
    while (refusal.isPresent() && clientProcess.nanoTime() - deadlineNanos < 0) {
      fleet.runInterval(1);
      refusal = deleteRows(KEYS);
    }
    return refusal;
  }

  private byte[] createRandomValue() {
    byte[] value = new byte[10_000];
    fleet.scheduler.getRandom().nextBytes(value);
    return value;
  }

  private Optional<ErrorCode> deleteRows(List<byte[]> keys) {
    return runWrites(() -> client.write(transaction -> keys.forEach(transaction::delete)));
  }

  /** Returns the code of a refusal, or empty if {@code writes} succeeds. */
  private Optional<ErrorCode> runWrites(Runnable writes) {
    CompletableFuture<Optional<ErrorCode>> result = new CompletableFuture<>();
    ApplicationThread.start(
        clientProcess,
        () -> {
          try {
            writes.run();
            result.complete(Optional.empty());
          } catch (UnavailableException | RejectedException e) {
            result.complete(Optional.of(e.getCode()));
          }
        });
    return fleet.scheduler.runUntilDone(result);
  }
}

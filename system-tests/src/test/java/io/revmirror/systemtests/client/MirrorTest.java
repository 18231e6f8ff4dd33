package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static io.revmirror.systemtests.client.ClientFixture.assertFailsWith;
import static io.revmirror.systemtests.client.ClientFixture.readText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.ChangeListener;
import io.revmirror.client.CommitEvent;
import io.revmirror.client.Mirror;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.client.internal.api.DefaultClientProvider;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.commit.Committed;
import io.revmirror.protocol.commit.Resolved;
import io.revmirror.protocol.read.ProbeReply;
import io.revmirror.protocol.snapshot.ClientPing;
import io.revmirror.protocol.stream.BatchFrame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Staleness, reloads, listeners and lost replies, with faults injected at the mirror's socket. */
class MirrorTest {
  @TempDir Path directory;
  private ClientFixture fixture;
  private InterceptedEnvironment environment;
  private StoreClient writer;

  @BeforeEach
  void startCluster() throws IOException {
    fixture = new ClientFixture(directory.resolve("cluster"), 1);
    environment = fixture.interceptedEnvironment;
    writer = fixture.connectStoreClient();
    writer.put(TEXT, "permission", "granted");
  }

  @AfterEach
  void stopCluster() {
    fixture.close();
  }

  @Test
  void pauseInsideReadIsRefusedButPinnedSnapshotStays() {
    Mirror mirror = fixture.connectInterceptedMirror();
    try (Snapshot snapshot = mirror.pinSnapshot()) {
      assertFailsWith(
          ErrorCode.STALE,
          () ->
              mirror.read(
                  view -> {
                    writer.delete(TEXT, "permission");
                    environment.advanceClock(Duration.ofSeconds(3));
                    // A newer probe must not confirm this view, which lacks the revision of that
                    // probe.
                    mirror.waitUntilReady(TIMEOUT);
                    return view.get(TEXT, "permission");
                  }));
      assertThat(snapshot.get(TEXT, "permission")).contains("granted");
      assertThat(readText(mirror, "permission")).isEmpty();
    }
  }

  @Test
  void closeDiscardsTheBacklogOfAListener() throws InterruptedException {
    Mirror mirror = fixture.connectMirror(builder -> builder);
    List<Thread> callingThreads = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> closed = new CompletableFuture<>();
    mirror.addListener(
        new ChangeListener() {
          @Override
          public void onCommit(CommitEvent event) {
            callingThreads.add(Thread.currentThread());
            closed.join();
          }

          @Override
          public void onReload(long revision) {}
        });
    for (int index = 0; index < 3; index++) {
      mirror.put(TEXT, "backlog", "value");
    }
    await().atMost(TIMEOUT).until(() -> !callingThreads.isEmpty());

    mirror.close();
    closed.complete(null);

    assertThat(callingThreads.getFirst().join(TIMEOUT)).isTrue();
    assertThat(callingThreads).hasSize(1);
  }

  @Test
  void disconnectedMirrorRefusesReadsThenReloads() {
    Mirror mirror = fixture.connectInterceptedMirror();
    long loadedRevision = mirror.readFresh(view -> view.getRevision()).value();
    List<String> events = recordEvents(mirror);
    await().atMost(TIMEOUT).until(() -> !events.isEmpty());
    environment.setInterceptor(_ -> null);
    environment.advanceClock(Duration.ofSeconds(3));
    long revision = writer.delete(TEXT, "permission").revision();
    assertFailsWith(ErrorCode.STALE, () -> readText(mirror, "permission"));

    fixture.compactHistory();
    environment.setInterceptor(message -> message);
    mirror.waitUntilReady(TIMEOUT);
    assertThat(readText(mirror, "permission")).isEmpty();
    assertThat(mirror.getStatistics().reloadCount()).isEqualTo(1);

    writer.put(TEXT, "later", "value");
    writer.delete(TEXT, "later");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(events)
                    .containsExactly(
                        "reload " + loadedRevision,
                        "reload " + revision,
                        "later=value",
                        "later=deleted"));
  }

  @Test
  void digestMismatchForcesReload() {
    Mirror mirror = fixture.connectInterceptedMirror();
    environment.setInterceptor(
        message ->
            message instanceof ProbeReply reply
                ? new ProbeReply(reply.revision(), reply.historyHash(), reply.digest() + 1)
                : message);
    await().atMost(TIMEOUT).until(() -> mirror.getStatistics().reloadCount() > 0);
    assertFailsWith(ErrorCode.STALE, () -> readText(mirror, "permission"));

    environment.setInterceptor(message -> message);
    mirror.waitUntilReady(TIMEOUT);
    assertThat(readText(mirror, "permission")).contains("granted");
    assertThat(mirror.getStatistics().digestMismatchCount()).isPositive();
  }

  @Test
  void commitOfAnotherClientInTheProcessIsNeverMissed() {
    RevisionFloor floor = new RevisionFloor();
    Mirror mirror =
        fixture.connectMirror(
            builder ->
                builder
                    .provider(new DefaultClientProvider(environment))
                    .revisionFloor(floor)
                    .readTimeout(Duration.ofMillis(100)));
    StoreClient client =
        fixture.registerClient(
            fixture.configureBuilder(StoreClient.builder()).revisionFloor(floor).connect());
    environment.setInterceptor(message -> message instanceof BatchFrame ? null : message);

    client.delete(TEXT, "permission");
    assertFailsWith(ErrorCode.STALE, () -> readText(mirror, "permission"));
  }

  @Test
  void ownCommitThatTheStreamDoesNotDeliverStillRaisesTheFloor() {
    Mirror mirror =
        fixture.connectMirror(
            builder ->
                builder
                    .provider(new DefaultClientProvider(environment))
                    .readTimeout(Duration.ofMillis(100)));
    environment.setInterceptor(
        message -> message instanceof BatchFrame ? new ClientPing() : message);

    mirror.delete(TEXT, "permission");

    assertFailsWith(ErrorCode.STALE, () -> readText(mirror, "permission"));
  }

  @Test
  void lostReplyIsResolvedWithoutRerun() {
    Mirror mirror = fixture.connectInterceptedMirror();
    environment.setInterceptor(message -> message instanceof Committed ? null : message);

    assertThat(mirror.write(txn -> txn.increment(TEXT, "counter", "/n", 1)).attemptCount())
        .isEqualTo(1);
    assertThat(readText(mirror, "counter")).contains("{\"n\":1}");
  }

  @Test
  void unresolvedCommitIsUnknownAndResolvableElsewhere() {
    Mirror mirror = fixture.connectInterceptedMirror();
    environment.setInterceptor(
        message -> message instanceof Committed || message instanceof Resolved ? null : message);
    CompletableFuture<Throwable> failure =
        mirror
            .transactAsync(
                txn -> {
                  txn.delete(TEXT, "permission");
                  return null;
                })
            .handle((_, error) -> error);
    await().atMost(TIMEOUT).until(() -> readText(writer, "permission").isEmpty());
    environment.advanceClock(TIMEOUT);
    TransactionId transactionId = ((OutcomeUnknownException) failure.join()).getTransactionId();

    environment.setInterceptor(message -> message);
    mirror.put(TEXT, "later", "advances the watermark");
    fixture.compactHistory();
    assertThat(writer.resolveCommit(transactionId).committed()).isTrue();
    assertThat(writer.resolveCommitAsync(transactionId).join().committed()).isTrue();
  }

  @Test
  void announcedIdStaysResolvableAfterLaterCommitsAndCompaction() {
    Mirror mirror = fixture.connectMirror();
    AtomicReference<TransactionId> savedId = new AtomicReference<>();
    mirror.write(
        txn -> {
          txn.delete(TEXT, "permission");
          txn.beforeCommit(savedId::set);
        });
    mirror.put(TEXT, "later", "carries the watermark");
    mirror.close();

    fixture.compactHistory();
    assertThat(writer.resolveCommit(savedId.get()).committed()).isTrue();
  }

  @Test
  void cacheDirectoryAvoidsDownloadUnlessDamaged() throws IOException {
    Path cacheDirectory = directory.resolve("cache");
    fixture.compactHistory();
    assertThat(restartAndGetSnapshotBytes(cacheDirectory, "first")).isPositive();
    assertThat(restartAndGetSnapshotBytes(cacheDirectory, "second")).isZero();

    Path cacheFile = cacheDirectory.resolve("mirror.snapshot");
    byte[] bytes = Files.readAllBytes(cacheFile);
    bytes[12] ^= 1;
    Files.write(cacheFile, bytes);
    assertThat(restartAndGetSnapshotBytes(cacheDirectory, "third")).isPositive();
  }

  @Test
  void valuesAreCompressedAfterADownloadAndACachedRestart() {
    List<String> values =
        IntStream.range(0, 8000)
            .mapToObj(index -> ("member of group " + index).repeat(50))
            .toList();
    try (BulkWriter bulk = writer.openBulkWriter()) {
      for (int index = 0; index < values.size(); index++) {
        bulk.put(TEXT, "rows/" + (10_000 + index), values.get(index));
      }
    }
    fixture.compactHistory();
    Mirror plain = fixture.connectMirror();

    for (boolean isCached : List.of(false, true)) {
      try (Mirror mirror =
          fixture.connectMirror(
              builder -> builder.compressValues(true).cacheDirectory(directory.resolve("cache")))) {
        assertThat(mirror.read(view -> view.find(TEXT.selectPrefix("rows/"))).value())
            .extracting(Row::value)
            .isEqualTo(values);
        assertThat(mirror.getStatistics().snapshotBytes() == 0).isEqualTo(isCached);
        assertThat(mirror.getStatistics().memoryBytes())
            .isLessThan(plain.getStatistics().memoryBytes());
      }
    }
  }

  @Test
  void startsWhileStoreIsDownAndBuffersNothing() throws IOException {
    fixture.cluster.stopNode(1);
    Mirror mirror = fixture.registerClient(fixture.configureBuilder(Mirror.builder()).start());
    assertFailsWith(ErrorCode.NOT_READY, () -> readText(mirror, "permission"));
    assertFailsWith(ErrorCode.NO_QUORUM, () -> mirror.delete(TEXT, "permission"));

    fixture.cluster.startNode(1);
    assertThat(mirror.readFresh(view -> view.get(TEXT, "permission")).value()).contains("granted");
  }

  private long restartAndGetSnapshotBytes(Path cacheDirectory, String value) {
    writer.put(TEXT, "deploy", value);
    try (Mirror mirror = fixture.connectMirror(builder -> builder.cacheDirectory(cacheDirectory))) {
      assertThat(readText(mirror, "deploy")).contains(value);
      return mirror.getStatistics().snapshotBytes();
    }
  }

  private static List<String> recordEvents(Mirror mirror) {
    List<String> events = new CopyOnWriteArrayList<>();
    mirror.addListener(
        new ChangeListener() {
          @Override
          public void onCommit(CommitEvent event) {
            event
                .getChanges(TEXT)
                .forEach(
                    change ->
                        events.add(
                            change.key() + "=" + change.row().map(Row::value).orElse("deleted")));
          }

          @Override
          public void onReload(long revision) {
            events.add("reload " + revision);
          }
        });
    return events;
  }
}

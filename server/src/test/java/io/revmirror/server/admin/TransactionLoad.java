package io.revmirror.server.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.Transaction;
import io.revmirror.client.UnavailableException;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.RecoveryPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Commits from one mirror until it is stopped. Each transaction increments its writer's counter and
 * inserts a row named after the new count, so a lost or repeated commit shows in the final state.
 */
final class TransactionLoad implements AutoCloseable {
  static final Table<String> EVENTS = Table.ofStrings("events/");
  private static final Table<String> COUNTERS = Table.ofStrings("counters/");
  private static final int WRITER_COUNT = 3;

  private final Mirror mirror;
  private final List<CompletableFuture<List<Long>>> revisionsByWriter;
  private final AtomicLong commitCount = new AtomicLong();
  private volatile boolean isStopped;
  private @Nullable RecoveryPlan recovery;

  TransactionLoad(List<Endpoint> endpoints) {
    mirror =
        Mirror.builder()
            .endpoints(endpoints)
            .clientName("load")
            .commitTimeout(Duration.ofSeconds(60))
            .connect();
    mirror.createIndex(
        IndexSpec.of("events_by_writer", "events/", IndexField.ofKeySegment(0, FieldType.INTEGER)));
    revisionsByWriter =
        IntStream.range(0, WRITER_COUNT)
            .mapToObj(
                writer ->
                    CompletableFuture.supplyAsync(
                        () -> runWriter(writer), Thread::startVirtualThread))
            .toList();
    waitForCommits();
  }

  Mirror getMirror() {
    return mirror;
  }

  void waitForCommits() {
    long expectedCount = commitCount.get() + 20;
    await()
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofSeconds(60))
        .failFast(() -> revisionsByWriter.forEach(revisions -> revisions.getNow(null)))
        .until(() -> commitCount.get() >= expectedCount);
  }

  /** Expects new revisions for the rows of the tail of {@code plan}. */
  void expectRenumbering(RecoveryPlan plan) {
    recovery = plan;
  }

  /** Stops, and checks that the store holds exactly the acknowledged commits. */
  void stopAndCheck(List<Endpoint> endpoints) {
    waitForCommits();
    isStopped = true;
    try (StoreClient store =
        StoreClient.builder().endpoints(endpoints).readTimeout(Duration.ofSeconds(30)).connect()) {
      for (int writer = 0; writer < WRITER_COUNT; writer++) {
        List<Long> expectedRevisions = revisionsByWriter.get(writer).join();
        Query<String> query = EVENTS.selectPrefix(writer + "/");
        List<Long> revisions =
            store.read(view -> view.find(query)).value().stream().map(Row::modRevision).toList();
        assertThat(revisions).zipSatisfy(expectedRevisions, this::assertRevision);
      }
    }
  }

  @Override
  public void close() {
    isStopped = true;
    mirror.close();
  }

  private void assertRevision(long modRevision, long commitRevision) {
    if (recovery != null
        && commitRevision > recovery.committedRevision()
        && commitRevision <= recovery.lastRevision()) {
      assertThat(modRevision).isGreaterThan(recovery.lastRevision());
    } else {
      assertThat(modRevision).isEqualTo(commitRevision);
    }
  }

  private List<Long> runWriter(int writer) {
    List<Long> revisions = new ArrayList<>();
    while (!isStopped) {
      try {
        CommitResult<Integer> result =
            mirror.transact(transaction -> appendEvent(transaction, String.valueOf(writer)));
        revisions.add(result.revision());
        assertThat(result.value()).isEqualTo(revisions.size());
        commitCount.incrementAndGet();
      } catch (UnavailableException _) {
        // A refusal has no effect, which the next count checks.
        LockSupport.parkNanos(MILLISECONDS.toNanos(10));
      }
    }
    return revisions;
  }

  private static int appendEvent(Transaction transaction, String writer) {
    int count = Integer.parseInt(transaction.get(COUNTERS, writer).orElse("0")) + 1;
    transaction.put(COUNTERS, writer, String.valueOf(count));
    transaction.put(EVENTS, "%s/%09d".formatted(writer, count), "event");
    return count;
  }
}

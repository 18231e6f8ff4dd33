package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import io.revmirror.client.Mirror;
import io.revmirror.client.RejectedException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.TransactionTrace;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.trace.TraceStage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TransactionTraceTest {
  private static final Duration BODY_DELAY = Duration.ofMillis(300);

  @Test
  void stagesOfAllAttemptsAddUpToTheLatency(@TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      Mirror mirror = fixture.connectInterceptedMirror();
      StoreClient writer = fixture.connectStoreClient();
      CompletableFuture<TransactionTrace> firstTrace = new CompletableFuture<>();
      mirror.addTraceListener(firstTrace::complete);

      mirror.write(
          transaction -> {
            if (transaction.get(TEXT, "key").isEmpty()) {
              CompletableFuture.runAsync(() -> writer.put(TEXT, "key", "conflict")).join();
              fixture.interceptedEnvironment.advanceClock(BODY_DELAY);
            }
            transaction.put(TEXT, "key", "value");
          });

      assertThat(firstTrace).succeedsWithin(TIMEOUT);
      TransactionTrace trace = firstTrace.join();
      assertThat(trace.attemptCount()).isEqualTo(2);
      assertThat(trace.durationsByStage()).containsOnlyKeys(TraceStage.values());
      assertThat(trace.durationsByStage().values().stream().reduce(Duration::plus))
          .contains(trace.latency());
      assertThat(trace.durationsByStage().get(TraceStage.BODY)).isGreaterThan(BODY_DELAY);
      assertThat(trace.durationsByStage().get(TraceStage.LEASE_WAIT)).isPositive();
      assertThat(trace.durationsByStage().get(TraceStage.STREAM_QUEUE)).isPositive();
      assertThat(trace.conflictingKey())
          .hasValueSatisfying(
              key -> assertThat(key).contains(Keys.toDisplayString(TEXT.toRawKey("key"))));
    }
  }

  @Test
  void everySlowOrFailedTransactionIsTraced(@TempDir Path directory) throws IOException {
    try (ClientFixture fixture = new ClientFixture(directory, 1)) {
      Mirror mirror = fixture.connectInterceptedMirror();
      Queue<TransactionTrace> allTraces = new ConcurrentLinkedQueue<>();
      Queue<TransactionTrace> failedTraces = new ConcurrentLinkedQueue<>();
      mirror.addTraceListener(Duration.ZERO, allTraces::add);
      mirror.addTraceListener(Duration.ofDays(1), failedTraces::add);
      Instant startTime = Instant.now().minusSeconds(1);

      List<TransactionId> expectedIds = new ArrayList<>();
      for (int index = 0; index < 30; index++) {
        expectedIds.add(
            mirror.write(transaction -> transaction.put(TEXT, "key", "value")).transactionId());
      }
      RejectedException rejection =
          catchThrowableOfType(
              RejectedException.class,
              () ->
                  mirror.write(
                      transaction -> {
                        transaction.requireAbsent(TEXT, "key");
                        transaction.put(TEXT, "key", "other");
                      }));
      expectedIds.add(TransactionId.NONE);

      await()
          .atMost(TIMEOUT)
          .until(() -> allTraces.size() == expectedIds.size() && !failedTraces.isEmpty());
      assertThat(allTraces).map(TransactionTrace::transactionId).hasSameElementsAs(expectedIds);
      assertThat(allTraces)
          .allSatisfy(
              trace -> {
                assertThat(trace.startTime()).isAfter(startTime);
                assertThat(trace.durationsByStage().values().stream().reduce(Duration::plus))
                    .contains(trace.latency());
              });
      assertThat(failedTraces)
          .map(TransactionTrace::failure)
          .containsExactly(Optional.of(rejection));
    }
  }
}

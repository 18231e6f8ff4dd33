package io.revmirror.systemtests.client;

import static io.revmirror.systemtests.client.ClientFixture.TEXT;
import static io.revmirror.systemtests.client.ClientFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Mirror;
import io.revmirror.client.StoreClient;
import io.revmirror.client.TransactionTrace;
import io.revmirror.protocol.trace.TraceStage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
    }
  }
}

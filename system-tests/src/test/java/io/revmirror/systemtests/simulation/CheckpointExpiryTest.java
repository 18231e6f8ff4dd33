package io.revmirror.systemtests.simulation;

import static io.revmirror.server.quota.Quotas.UNLIMITED_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Mirror;
import io.revmirror.server.quota.Quotas;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One node with 20 MB of rows, whose open views may retain 10 MB. All times are simulated. */
class CheckpointExpiryTest {
  private static final int ROW_COUNT = 100;
  private static final int VALUE_BYTES = 200_000;

  @Test
  void checkpointStopsPacingBeforeUpdatesExpireItsView() throws IOException {
    try (SimulatedFleet fleet = new SimulatedFleet(1, 1, 0, MILLISECONDS.toNanos(2))) {
      fleet.getNodeMachine(1).killProcess();
      fleet.startNode(1, _ -> new Quotas(40_000_000, UNLIMITED_BYTES, UNLIMITED_BYTES));
      fleet.startMirror(new Machine("app", fleet.scheduler, fleet.network));
      fleet.runInterval(3);
      fleet.runOnFirstMirror(mirror -> writeRows(mirror, (byte) 1));
      fleet.runInterval(10);

      long startNanos = fleet.scheduler.getNowNanos();
      fleet.runAsOperator(
          admin -> {
            CompletableFuture<Long> compaction = admin.compact(Duration.ofSeconds(30));
            writeRows(fleet.members.getFirst().mirror(), (byte) 2);
            compaction.join();
          });

      assertThat(NANOSECONDS.toSeconds(fleet.scheduler.getNowNanos() - startNanos))
          .as("seconds; a failed checkpoint is retried after 5")
          .isLessThan(5);
    }
  }

  private static void writeRows(Mirror mirror, byte content) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, content);
    for (int index = 0; index < ROW_COUNT; index++) {
      mirror.put(("row/" + index).getBytes(UTF_8), value);
    }
  }
}

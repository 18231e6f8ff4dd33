package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Mirror;
import io.revmirror.client.MirrorState;
import io.revmirror.client.StoreClient;
import io.revmirror.client.admin.AdminClient;
import io.revmirror.client.internal.admin.DefaultAdminClient;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReloadMemoryTest {
  private static final byte[] KEY = {1};
  private static final byte[] VALUE = new byte[1000];

  @Test
  void eachReloadOfTheSameRowsReservesTheSameMemory() throws IOException {
    try (SimulatedFleet fleet =
        new SimulatedFleet(Long.getLong("fleet.seed", 1), 3, 0, MILLISECONDS.toNanos(2))) {
      SimulatedProcess writer =
          new Machine("writer", fleet.scheduler, fleet.network).startProcess();
      Machine readerMachine = new Machine("reader", fleet.scheduler, fleet.network);
      StoreClient client = fleet.configureBuilder(StoreClient.builder(), writer).connect();
      Mirror mirror =
          fleet.configureBuilder(Mirror.builder(), readerMachine.startProcess()).start();
      List<Long> memoryBytes = new ArrayList<>();
      for (int round = 1; round <= 4; round++) {
        fleet.runInterval(2);
        // Nodes keep the history after a recently loaded snapshot, so the mirror must leave it.
        ApplicationThread.start(writer, () -> client.put(KEY, VALUE));
        fleet.runInterval(1);
        fleet.network.blockLinks(
            fleet.network.getMachines(), List.of(readerMachine), SECONDS.toNanos(20));
        // Each call breaks about half of the connections.
        for (int count = 0; count < 32; count++) {
          fleet.network.resetConnections(readerMachine.getProcess());
        }
        fleet.runInterval(12);
        ApplicationThread.start(
            writer,
            () -> {
              client.put(KEY, VALUE);
              try (AdminClient admin = new DefaultAdminClient(fleet.getEndpoints(), writer)) {
                admin.compact(Duration.ofSeconds(10)).join();
              }
            });
        fleet.runInterval(15);

        assertThat(mirror.getStatistics().state()).isEqualTo(MirrorState.READY);
        assertThat(mirror.getStatistics().reloadCount()).isEqualTo(round);
        memoryBytes.add(mirror.getStatistics().memoryBytes());
      }

      assertThat(memoryBytes).containsOnly(memoryBytes.getFirst()).doesNotContain(0L);
    }
  }
}

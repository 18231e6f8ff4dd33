package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.StoreClient;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class IdleSessionTest {
  @Test
  void clientOpensANewSessionOnlyAfter45MinutesWithoutACommit() throws IOException {
    try (SimulatedFleet fleet = new SimulatedFleet(1, 1, 0, MILLISECONDS.toNanos(2))) {
      Machine machine = new Machine("app", fleet.scheduler, fleet.network);
      Client client =
          fleet.configureBuilder(StoreClient.builder(), machine.startProcess()).connect();
      List<Long> sessionIds = new ArrayList<>();
      for (int idleMinutes : List.of(25, 25, 46, 1)) {
        ApplicationThread.start(
            machine.getProcess(),
            () ->
                client.write(
                    transaction -> {
                      transaction.put(new byte[] {1}, new byte[0]);
                      transaction.beforeCommit(id -> sessionIds.add(id.sessionId()));
                    }));
        fleet.scheduler.runFor(MINUTES.toNanos(idleMinutes));
      }

      assertThat(sessionIds).hasSize(4);
      assertThat(sessionIds.subList(0, 3)).containsOnly(sessionIds.getFirst());
      assertThat(sessionIds.getLast()).isNotEqualTo(sessionIds.getFirst());
    }
  }
}

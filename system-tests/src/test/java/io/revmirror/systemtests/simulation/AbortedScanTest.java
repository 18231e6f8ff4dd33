package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.protocol.read.CloseView;
import io.revmirror.protocol.read.ScanRequest;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A scan of a store client whose callback throws, in simulated time. */
class AbortedScanTest {
  private static final Table<String> ROWS = Table.ofStrings("rows/");

  /** A request after {@link CloseView} would open a view that nobody closes. */
  @Test
  void viewIsClosedAfterTheRequestForTheNextPage() throws IOException {
    try (SimulatedFleet fleet = new SimulatedFleet(1, 3, 0, MILLISECONDS.toNanos(2))) {
      SimulatedProcess process = new Machine("app", fleet.scheduler, fleet.network).startProcess();
      List<Class<?>> sentTypes = new ArrayList<>();
      process.setSendInterceptor(
          message -> {
            if (message instanceof ScanRequest || message instanceof CloseView) {
              sentTypes.add(message.getClass());
            }
            return message;
          });

      fleet.scheduler.runUntilDone(
          CompletableFuture.runAsync(
              () -> abortScan(fleet.configureBuilder(StoreClient.builder(), process).connect()),
              task -> ApplicationThread.start(process, task)));
      fleet.runInterval(1);

      assertThat(sentTypes).containsExactly(ScanRequest.class, ScanRequest.class, CloseView.class);
    }
  }

  private static void abortScan(StoreClient client) {
    for (int index = 0; index < 4; index++) {
      client.put(ROWS, "key" + index, "v".repeat(600_000));
    }
    assertThatThrownBy(
            () ->
                client.read(
                    view -> {
                      view.forEach(
                          ROWS.selectAll(),
                          _ -> {
                            throw new CancellationException();
                          });
                      return true;
                    }))
        .isInstanceOf(CancellationException.class);
  }
}

package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.Snapshot;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan of a store client whose callback throws or closes the snapshot, in simulated time. */
class AbortedScanTest {
  private static final Table<String> ROWS = Table.ofStrings("rows/");

  /** A request after {@link CloseView} would open a view that nobody closes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void viewIsClosedAfterTheRequestForTheNextPage(boolean closesSnapshot) throws IOException {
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
              () ->
                  abortScan(
                      fleet.configureBuilder(StoreClient.builder(), process).connect(),
                      closesSnapshot),
              task -> ApplicationThread.start(process, task)));
      fleet.runInterval(1);

      assertThat(sentTypes).containsExactly(ScanRequest.class, ScanRequest.class, CloseView.class);
    }
  }

  private static void abortScan(StoreClient client, boolean closesSnapshot) {
    for (int index = 0; index < 8; index++) {
      client.put(ROWS, "key" + index, "v".repeat(600_000));
    }
    if (closesSnapshot) {
      Snapshot snapshot = client.pinSnapshot();
      assertThatThrownBy(() -> snapshot.forEach(ROWS.selectAll(), _ -> snapshot.close()))
          .isInstanceOf(IllegalStateException.class);
      return;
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

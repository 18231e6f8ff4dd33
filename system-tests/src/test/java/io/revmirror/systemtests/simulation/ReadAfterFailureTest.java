package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.Client;
import io.revmirror.client.ConflictException;
import io.revmirror.client.Mirror;
import io.revmirror.client.RejectedException;
import io.revmirror.client.RevisionFloor;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.client.TransactionOptions;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import io.revmirror.testkit.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A lagging mirror shares a process with a client whose transaction fails on a revocation (P5). */
class ReadAfterFailureTest {
  private static final Table<String> ROWS = Table.ofStrings("");

  @AutoClose private final SimulatedFleet fleet;
  private final Machine mirrorMachine;
  private final SimulatedProcess process;
  private final Mirror mirror;
  private final Client client;
  private final Client revoker;

  ReadAfterFailureTest() throws IOException {
    fleet = new SimulatedFleet(1, 3, 0, MILLISECONDS.toNanos(2));
    mirrorMachine = new Machine("mirror", fleet.scheduler, fleet.network);
    process = new Machine("app", fleet.scheduler, fleet.network).startProcess();
    RevisionFloor floor = new RevisionFloor();
    mirror =
        fleet
            .configureBuilder(Mirror.builder(), mirrorMachine.startProcess())
            .revisionFloor(floor)
            .start();
    client =
        runTask(
            () ->
                fleet
                    .configureBuilder(StoreClient.builder(), process)
                    .revisionFloor(floor)
                    .connect());
    revoker = runTask(() -> fleet.configureBuilder(StoreClient.builder(), process).connect());
    fleet.runInterval(1);
    fleet.network.blockLinks(
        fleet.network.getMachines(), List.of(mirrorMachine), MILLISECONDS.toNanos(1200));
  }

  @Test
  void readIncludesTheRowOnWhichAGuardHasFailed() {
    runTask(() -> revoker.put(ROWS, "revoked", "1"));

    runTask(
        () ->
            assertThatThrownBy(
                    () ->
                        client.write(
                            transaction -> {
                              transaction.requireAbsent(ROWS, "revoked");
                              transaction.put(ROWS, "grant", "1");
                            }))
                .isInstanceOf(RejectedException.class));

    assertThat(readRevocation()).isPresent();
  }

  @Test
  void readIncludesTheChangeThatAConflictHasNamed() {
    // The body takes over half of the timeout, so the first conflict is final.
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofMillis(500));
    fleet.scheduler.schedule(
        MILLISECONDS.toNanos(100),
        () -> ApplicationThread.start(process, () -> revoker.put(ROWS, "revoked", "1")));

    runTask(
        () ->
            assertThatThrownBy(
                    () ->
                        client.write(
                            options,
                            transaction -> {
                              var _ = transaction.get(ROWS, "revoked");
                              ApplicationThread.sleepFor(process, MILLISECONDS.toNanos(300));
                              transaction.put(ROWS, "grant", "1");
                            }))
                .isInstanceOf(ConflictException.class)
                .hasMessageContaining("key revoked changed at revision"));

    assertThat(readRevocation()).isPresent();
  }

  private Optional<String> readRevocation() {
    return runTask(() -> mirror.read(view -> view.get(ROWS, "revoked")).value());
  }

  private <T> T runTask(Supplier<T> task) {
    return fleet.scheduler.runUntilDone(
        CompletableFuture.supplyAsync(task, action -> ApplicationThread.start(process, action)));
  }
}

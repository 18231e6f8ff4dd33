package io.revmirror.systemtests.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.CommitOutcome;
import io.revmirror.client.CommitResult;
import io.revmirror.client.StoreClient;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Machine;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class IdleSessionTest {
  @AutoClose private final SimulatedFleet fleet;
  private final Machine machine;
  private final Client client;

  IdleSessionTest() throws IOException {
    fleet = new SimulatedFleet(1, 1, 0, MILLISECONDS.toNanos(2));
    machine = new Machine("app", fleet.scheduler, fleet.network);
    client = fleet.configureBuilder(StoreClient.builder(), machine.startProcess()).connect();
  }

  @Test
  void clientRefreshesItsSessionOnlyAfter45MinutesWithoutACommit() {
    List<CommitResult<?>> commits =
        Stream.of(0, 25, 25, 46, 1).<CommitResult<?>>map(this::commitAfter).toList();

    long sessionId = commits.getFirst().transactionId().sessionId();
    assertThat(commits).allMatch(commit -> commit.transactionId().sessionId() == sessionId);
    assertThat(commits)
        .extracting(commit -> commit.transactionId().sequence())
        .containsExactly(1L, 2L, 3L, 5L, 6L);
    assertThat(runTask(() -> client.resolveCommit(new TransactionId(sessionId, 4))))
        .isEqualTo(new CommitOutcome(true, commits.get(2).revision()));
  }

  private CommitResult<?> commitAfter(int idleMinutes) {
    fleet.scheduler.runFor(MINUTES.toNanos(idleMinutes));
    return runTask(() -> client.write(transaction -> transaction.put(new byte[] {1}, new byte[0])));
  }

  private <T> T runTask(Supplier<T> task) {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            task, action -> ApplicationThread.start(machine.getProcess(), action));
    fleet.scheduler.runUntil(result::isDone, MINUTES.toNanos(1));
    return result.resultNow();
  }
}

package io.revmirror.systemtests.faults.inject;

import io.revmirror.client.Client;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.UnavailableException;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.testbed.Fleet;
import io.revmirror.systemtests.faults.worker.BoundedRows;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;

/** The load on the rules that the store enforces by itself. It has key prefixes of its own. */
final class RuleLoad {
  static final int THREAD_COUNT = 3;

  private final Client client;
  private final HistoryFile history;
  private final BoundedRows boundedRows;
  private final RandomGenerator random;

  /** Takes a thread-safe {@code random}. */
  RuleLoad(Fleet fleet, RandomGenerator random) {
    client = fleet.getInspector().getClient();
    history = fleet.getInspector().getHistory();
    boundedRows = new BoundedRows("bounded-" + fleet.getSchema().getKeyPrefix());
    this.random = random;
  }

  /** Returns {@link #THREAD_COUNT} tasks that run until {@code completion} is done. */
  List<Callable<Boolean>> createTasks(Future<?> completion) {
    return List.of(
        () -> repeatOperation(completion, 10, () -> boundedRows.writeRow(client, random)),
        () -> repeatOperation(completion, 300, () -> boundedRows.changeSchema(client, random)),
        () ->
            repeatOperation(
                completion,
                20,
                () -> boundedRows.observeRows(client).ifPresent(history::appendEvent)));
  }

  private boolean repeatOperation(Future<?> completion, int delayMillis, Runnable operation)
      throws InterruptedException {
    while (!completion.isDone()) {
      try {
        operation.run();
      } catch (UnavailableException | OutcomeUnknownException e) {
        history.appendFailure("RULES", e.getCode().name());
      }
      Thread.sleep(Duration.ofMillis(delayMillis));
    }
    return true;
  }
}

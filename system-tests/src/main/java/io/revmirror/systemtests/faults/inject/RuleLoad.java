package io.revmirror.systemtests.faults.inject;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.Client;
import io.revmirror.client.ConflictException;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.UnavailableException;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.testbed.Fleet;
import io.revmirror.systemtests.faults.testbed.Progress;
import io.revmirror.systemtests.faults.worker.BoundedRows;
import io.revmirror.systemtests.faults.worker.ExpiringRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/** The load on the rules that the store enforces by itself. It has key prefixes of its own. */
final class RuleLoad {
  private static final int RENEWER_COUNT = 8;
  static final int THREAD_COUNT = 4 + RENEWER_COUNT;

  private final Client client;
  private final HistoryFile history;
  private final BoundedRows boundedRows;
  private final ExpiringRows expiringRows;
  private final RandomGenerator random;

  /** Takes a thread-safe {@code random}. */
  RuleLoad(Fleet fleet, RandomGenerator random) {
    client = fleet.getInspector().getClient();
    history = fleet.getInspector().getHistory();
    boundedRows = new BoundedRows("bounded-" + fleet.getSchema().getKeyPrefix());
    String namespace = fleet.getSchema().getKeyPrefix().replace("/", "");
    expiringRows = new ExpiringRows("expiring-" + namespace, System::currentTimeMillis);
    this.random = random;
    Progress.retryOperation("the expiring index", () -> client.createIndex(expiringRows.getSpec()));
  }

  /** Returns {@link #THREAD_COUNT} tasks that run until {@code completion} is done. */
  List<Callable<Boolean>> createTasks(Future<?> completion) {
    List<Callable<Boolean>> tasks = new ArrayList<>(createSchemaTasks(completion));
    Callable<Boolean> renewer = () -> repeatOperation(completion, 10, this::raceRenewals);
    tasks.addAll(Collections.nCopies(RENEWER_COUNT, renewer));
    tasks.add(() -> repeatOperation(completion, 10, this::pollUntilExpiry));
    return tasks;
  }

  /** Fails unless the store deletes the rows that are due now. No fault may be active. */
  void requireExpiryProgress() {
    long nowMillis = System.currentTimeMillis();
    Progress.waitUntil(
        "the expiry of the due rows", () -> expiringRows.countRowsBefore(client, nowMillis) == 0);
  }

  private void raceRenewals() {
    expiringRows.raceRenewals(client, random, RuleLoad::parkMillis).ifPresent(history::appendEvent);
  }

  private void pollUntilExpiry() {
    expiringRows
        .pollUntilExpiry(client, random, RuleLoad::parkMillis)
        .ifPresent(history::appendEvent);
  }

  private static void parkMillis(long millis) {
    LockSupport.parkNanos(MILLISECONDS.toNanos(millis));
  }

  private List<Callable<Boolean>> createSchemaTasks(Future<?> completion) {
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
      } catch (UnavailableException | OutcomeUnknownException | ConflictException e) {
        history.appendFailure("RULES", e.getCode().name());
      }
      Thread.sleep(Duration.ofMillis(delayMillis));
    }
    return true;
  }
}

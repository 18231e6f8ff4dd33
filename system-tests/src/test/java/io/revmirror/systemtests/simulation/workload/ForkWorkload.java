package io.revmirror.systemtests.simulation.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.client.Client;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.testkit.ApplicationThread;
import java.util.List;

/** The operations around a rollback of all disks. Each blocks an application thread. */
final class ForkWorkload {
  static final String KEY_PREFIX = "fork/";

  private static final Table<String> ROWS = Table.ofStrings(KEY_PREFIX);
  private static final String BRANCH_KEY = "branch";
  private static final String LOST_BRANCH = "lost";

  private final ClientHistory history;

  ForkWorkload(ClientHistory history) {
    this.history = history;
  }

  void commitLostRow(Client client) {
    client.put(ROWS, BRANCH_KEY, LOST_BRANCH);
  }

  /** Takes the fork past the revisions of {@code lostCommitCount} commits. */
  void commitOnFork(Client client, int lostCommitCount) {
    for (int count = 0; count < 2 * lostCommitCount; count++) {
      client.put(ROWS, BRANCH_KEY, "fork");
    }
  }

  /** Reads and writes until {@code client} reports the mismatch. */
  void accessUntilRefused(Application application, Client client) {
    String host = application.process.getHost();
    List<Runnable> operations =
        List.of(
            () ->
                recordRead(
                    host, client.read(view -> view.get(ROWS, BRANCH_KEY)).value().orElse("")),
            () ->
                recordRead(
                    host, client.readFresh(view -> view.get(ROWS, BRANCH_KEY)).value().orElse("")),
            () -> history.forkAccesses.add(host + " saved " + client.put(ROWS, host, "")));
    for (int refusalCount = 0;
        refusalCount < operations.size() && history.forkAccesses.isEmpty(); ) {
      try {
        operations.get(application.process.getRandom().nextInt(operations.size())).run();
      } catch (RevmirrorException e) {
        refusalCount += e.getCode() == ErrorCode.HISTORY_MISMATCH ? 1 : 0;
      }
      ApplicationThread.sleepFor(application.process, MILLISECONDS.toNanos(100));
    }
  }

  /** Finds the writes that the fork has accepted although their clients got an error. */
  void collectForkWrites(Client client) {
    client.readFresh(view -> view.find(ROWS.selectAll())).value().stream()
        .map(Row::key)
        .filter(key -> !key.equals(BRANCH_KEY))
        .forEach(host -> history.forkAccesses.add(host + " wrote a row"));
  }

  private void recordRead(String host, String branch) {
    if (!branch.equals(LOST_BRANCH)) {
      history.forkAccesses.add(host + " read branch '" + branch + "'");
    }
  }
}

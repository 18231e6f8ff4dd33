package io.revmirror.systemtests.simulation.workload;

import io.revmirror.client.Client;
import io.revmirror.client.RejectedException;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulationLog;
import java.util.ArrayList;
import java.util.List;

/** The keyspaces of one run: either the items with their indexes, or parts of the items. */
final class Keyspaces {
  private final Scheduler scheduler;
  private final List<String> prefixes;

  Keyspaces(Scheduler scheduler) {
    this.scheduler = scheduler;
    prefixes =
        scheduler.drawBoolean(0.6)
            ? List.of("items/", "markers/", ForkWorkload.KEY_PREFIX)
            : List.of("items/a", "items/b", "markers/", ForkWorkload.KEY_PREFIX);
  }

  /** Returns the keyspaces of a partial mirror, which usually include the first. */
  List<String> drawScope() {
    List<String> scope = new ArrayList<>();
    while (scope.isEmpty()) {
      prefixes.stream()
          .filter(prefix -> scheduler.drawBoolean(prefix.equals(prefixes.getFirst()) ? 0.85 : 0.5))
          .forEach(scope::add);
    }
    return scope;
  }

  void createAll(Client client) {
    prefixes.forEach(client::createKeyspace);
  }

  /** Drops a keyspace, runs {@code pause}, and creates the keyspace again. */
  void recreateRandomKeyspace(Client client, Runnable pause) {
    String prefix = scheduler.drawElement(prefixes);
    try {
      SimulationLog.recordEvent("keyspace drop", client.dropKeyspace(prefix));
    } catch (RejectedException e) {
      if (e.getCode() != ErrorCode.KEYSPACE_NOT_FOUND) {
        throw e;
      }
    }
    pause.run();
    createAll(client);
  }
}

package io.revmirror.systemtests.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.Mirror;
import io.revmirror.client.ReadResult;
import io.revmirror.client.Row;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StaleReadResult;
import io.revmirror.client.StoreClient;
import io.revmirror.client.View;
import io.revmirror.client.internal.Futures;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ClientHistory.Call;
import io.revmirror.systemtests.simulation.model.ClientHistory.CallKind;
import io.revmirror.systemtests.simulation.model.ItemQuery;
import io.revmirror.systemtests.simulation.model.ViewRecord;
import io.revmirror.testkit.ApplicationThread;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulationLog;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** The reads of the workload. Each method runs on an application thread. */
final class ReadOperations {
  private static final double SLOW_READER_PROBABILITY = 0.05;

  private final Scheduler scheduler;
  private final ClientHistory history;
  private final OperationGenerator generator;

  ReadOperations(Scheduler scheduler, ClientHistory history, OperationGenerator generator) {
    this.scheduler = scheduler;
    this.history = history;
    this.generator = generator;
  }

  void readDefault(Application application, Client client) {
    runRead(application, client, CallKind.READ, generator.drawQueries(1), client::read);
  }

  void readFresh(Application application, Client client, List<ItemQuery> queries) {
    runRead(
        application,
        client,
        CallKind.FRESH_READ,
        queries,
        reader ->
            scheduler.drawBoolean(0.5) || client instanceof StoreClient
                ? client.readFresh(reader)
                : Futures.joinFuture(client.readFreshAsync(reader)));
  }

  /** The reported staleness is checked as the 2 s of a default read that ends that much later. */
  void readStale(Application application, Mirror mirror) {
    Duration maxAge = Duration.ofNanos(scheduler.drawNanos(100, 30_000));
    runRead(
        application,
        mirror,
        CallKind.STALE_READ,
        generator.drawQueries(1),
        reader -> {
          StaleReadResult<Long> result = mirror.readStale(maxAge, reader);
          assertThat(result.staleness()).as("staleness").isBetween(Duration.ZERO, maxAge);
          return new ReadResult<>(
              result.value() + Duration.ofSeconds(2).minus(result.staleness()).toNanos(),
              result.revision());
        });
  }

  /** Reads at least the revision that the latest call of any process returned. */
  void readAtLeast(Application application, Client client) {
    long minRevision = history.getLastRevision();
    long revision =
        runRead(
            application,
            client,
            CallKind.READ,
            generator.drawQueries(1),
            reader -> client.readAtLeast(minRevision, reader));
    assertThat(revision).as("revision of readAtLeast").isGreaterThanOrEqualTo(minRevision);
  }

  void readPinnedSnapshot(Application application, Client client) {
    try (Snapshot snapshot = client.pinSnapshot()) {
      long revision = snapshot.getRevision();
      ApplicationThread.sleepFor(application.process, scheduler.drawNanos(10, 5000));
      ViewRecord view = application.runQueries(client, snapshot, generator.drawQueries(3));
      assertThat(view.revision()).as("revision of a pinned snapshot").isEqualTo(revision);
      history.views.add(view);
    }
  }

  /** Reads the marker rows, which tell which attempts committed. */
  void readMarkers(Client client) {
    for (Row<String> row :
        client.readFresh(view -> view.find(Schema.MARKERS.selectAll())).value()) {
      assertThat(row.version()).as("commits of attempt %s", row.key()).isEqualTo(1);
      history.markerRevisions.put(row.key(), row.modRevision());
    }
  }

  private long runRead(
      Application application,
      Client client,
      CallKind kind,
      List<ItemQuery> queries,
      Function<Function<View, Long>, ReadResult<Long>> readMethod) {
    String host = application.process.getHost();
    long startNanos = scheduler.getNowNanos();
    ReadResult<Long> result =
        readMethod.apply(
            view -> {
              if (kind != CallKind.FRESH_READ && scheduler.drawBoolean(SLOW_READER_PROBABILITY)) {
                history.views.add(application.runQueries(client, view, queries));
                ApplicationThread.sleepFor(application.process, scheduler.drawNanos(100, 4000));
              }
              history.views.add(application.runQueries(client, view, queries));
              // A mirror promises freshness at the end of the callback, and a direct read at its
              // start.
              return client instanceof Mirror ? scheduler.getNowNanos() : startNanos;
            });
    Call call =
        new Call(
            client instanceof Mirror ? kind : CallKind.FRESH_READ,
            host,
            startNanos,
            result.value(),
            scheduler.getNowNanos(),
            result.revision());
    history.calls.add(call);
    SimulationLog.recordEvent("read", call);
    return result.revision();
  }
}

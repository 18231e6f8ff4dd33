package io.revmirror.systemtests.faults.testbed;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.CommitOutcome;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StoreClient;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.security.TlsConfig;
import io.revmirror.systemtests.faults.check.History;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.history.Outcome;
import io.revmirror.systemtests.faults.history.RowState;
import io.revmirror.systemtests.faults.worker.Schema;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The test's own client. It manages indexes, resolves others' commits and reads the final state.
 */
public final class Inspector implements Closeable {
  private static final int RECENT_ATTEMPT_COUNT = 20;
  private static final int ROWS_PER_EVENT = 1000;

  private final StoreClient client;
  private final Schema schema;
  private final Path historyDirectory;
  private final HistoryFile history;

  Inspector(ClusterAddress address, Schema schema, Path historyDirectory) throws IOException {
    this.schema = schema;
    this.historyDirectory = Files.createDirectories(historyDirectory);
    history = new HistoryFile(historyDirectory, "inspector.1");
    Path tlsDirectory = address.tlsDirectory();
    client =
        StoreClient.builder()
            .endpoints(address.endpoints())
            .tls(tlsDirectory == null ? null : TlsConfig.ofDirectory(tlsDirectory))
            .connect();
  }

  public HistoryFile getHistory() {
    return history;
  }

  public StoreClient getClient() {
    return client;
  }

  public void buildIndex(String field) {
    Progress.retryOperation(
        "the creation of the " + field + " index",
        () -> client.createIndex(schema.createIndexSpec(field)));
    Progress.retryOperation(
        "the backfill of the " + field + " index",
        () -> client.waitForIndex(schema.getIndexName(field), Duration.ofSeconds(1)));
  }

  public void createKeyspace(String keyspace) {
    Progress.retryOperation(
        "the creation of the keyspace " + keyspace,
        () -> client.createKeyspace(schema.getKeyspacePrefix(keyspace)));
  }

  public void dropKeyspace(String keyspace) {
    Progress.retryOperation(
        "the removal of the keyspace " + keyspace,
        () -> client.dropKeyspace(schema.getKeyspacePrefix(keyspace)));
  }

  public void dropIndex(String field) {
    String name = schema.getIndexName(field);
    Progress.waitUntil(
        "the removal of the " + field + " index",
        () -> {
          boolean exists = client.read(view -> schema.hasIndex(view, field)).value();
          if (exists) {
            client.dropIndex(name);
          }
          return !exists;
        });
  }

  /** Resolves the last attempts of {@code worker}, some of which may still be in flight. */
  public void resolveRecentAttempts(WorkerProcess worker) throws IOException {
    new History(HistoryFile.readTail(historyDirectory, worker.getHistoryName()))
        .getEvents(Event.Attempt.class).reversed().stream()
            .filter(attempt -> attempt.transactionId() != null)
            .limit(RECENT_ATTEMPT_COUNT)
            .forEach(this::resolveAttempt);
  }

  /** Resolves every ambiguous attempt and reads all rows. The workers must be idle or dead. */
  History completeHistory() throws IOException {
    try (HistoryFile finalState = new HistoryFile(historyDirectory, "final-state")) {
      List<Event> events = HistoryFile.readDirectory(historyDirectory);
      events.addAll(
          new History(events)
              .findAmbiguousAttempts().parallelStream().map(this::resolveAttempt).toList());
      List<Event> finalRows = Progress.retryOperation("the final state", this::readFinalRows);
      finalRows.forEach(finalState::appendEvent);
      events.addAll(finalRows);
      return new History(events);
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
    history.close();
  }

  private Event resolveAttempt(Event.Attempt attempt) {
    Event resolution =
        Progress.retryOperation(
            "the outcome of " + attempt.transactionId(), () -> requestOutcome(attempt));
    history.appendEvent(resolution);
    return resolution;
  }

  private Event requestOutcome(Event.Attempt attempt) {
    Outcome outcome = Outcome.UNKNOWN;
    long revision = 0;
    try {
      CommitOutcome answer =
          client.resolveCommit(TransactionId.parse(requireNonNull(attempt.transactionId())));
      outcome = answer.committed() ? Outcome.COMMITTED : Outcome.NOT_COMMITTED;
      revision = answer.revision();
    } catch (OutcomeUnknownException e) {
      history.appendFailure("RESOLVE", e.getCode().name());
    }
    return new Event.Resolution(
        history.getProcess(), System.nanoTime(), attempt.receiptKey(), outcome, revision);
  }

  private List<Event> readFinalRows() {
    try (Snapshot snapshot = client.pinSnapshot()) {
      List<RowState> rows = new ArrayList<>();
      snapshot.forEach(schema.getTable().selectAll(), row -> rows.add(Schema.toRowState(row)));
      List<Event> parts = new ArrayList<>();
      for (int start = 0; start <= rows.size(); start += ROWS_PER_EVENT) {
        parts.add(
            new Event.FinalRows(
                snapshot.getRevision(),
                rows.subList(start, Math.min(rows.size(), start + ROWS_PER_EVENT))));
      }
      return parts;
    }
  }
}

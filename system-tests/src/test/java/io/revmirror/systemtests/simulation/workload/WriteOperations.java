package io.revmirror.systemtests.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Transaction;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.internal.Futures;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.systemtests.simulation.model.Attempt;
import io.revmirror.systemtests.simulation.model.ClientHistory;
import io.revmirror.systemtests.simulation.model.ClientHistory.Call;
import io.revmirror.systemtests.simulation.model.ClientHistory.CallKind;
import io.revmirror.systemtests.simulation.model.ClientHistory.Lifetime;
import io.revmirror.systemtests.simulation.model.ClientHistory.Outcome;
import io.revmirror.systemtests.simulation.model.ItemIndex;
import io.revmirror.systemtests.simulation.model.ItemQuery;
import io.revmirror.systemtests.simulation.model.ItemWrite;
import io.revmirror.systemtests.simulation.model.ViewRecord;
import io.revmirror.testkit.Scheduler;
import io.revmirror.testkit.SimulationLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The transactions and resolutions of the workload. Each method runs on an application thread. */
final class WriteOperations {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  @SuppressWarnings("serial")
  private static final class BodyException extends RuntimeException {
    final ViewRecord reads;

    BodyException(ViewRecord reads) {
      this.reads = reads;
    }
  }

  private final Scheduler scheduler;
  private final ClientHistory history;
  private final OperationGenerator generator;
  private final List<TransactionId> announcedIds = new ArrayList<>();
  private final Map<TransactionId, String> markerKeys = new HashMap<>();
  private final Set<TransactionId> unknownIds = new LinkedHashSet<>();
  private final Map<String, Long> knownRevisions = new HashMap<>();

  WriteOperations(Scheduler scheduler, ClientHistory history, OperationGenerator generator) {
    this.scheduler = scheduler;
    this.history = history;
    this.generator = generator;
  }

  void runTransaction(Application application, Client client) {
    long startNanos = scheduler.getNowNanos();
    List<ItemQuery> queries = generator.drawQueries(0);
    List<ItemWrite> writes = generator.drawWrites(knownRevisions);
    List<Attempt> attempts = new ArrayList<>();
    Duration timeout =
        scheduler.drawBoolean(0.25)
            ? Duration.ofNanos(scheduler.drawNanos(20, 3000))
            : DEFAULT_TIMEOUT;
    Function<Transaction, Attempt> body =
        transaction -> {
          recordRefusal(attempts, "the body ran again");
          attempts.add(runBody(application, client, transaction, queries, writes));
          history.lifetimes.add(
              new Lifetime(
                  attempts.getLast().markerKey(),
                  scheduler.getNowNanos(),
                  startNanos + timeout.toNanos()));
          return attempts.getLast();
        };
    try {
      CommitResult<Attempt> result = callTransact(client, timeout, body);
      recordCommit(result);
      recordCall(CallKind.COMMIT, application, startNanos, result.revision());
    } catch (OutcomeUnknownException e) {
      markerKeys.put(e.getTransactionId(), attempts.getLast().markerKey());
      unknownIds.add(e.getTransactionId());
      throw e;
    } catch (RevmirrorException e) {
      recordRefusal(attempts, e.toString());
      throw e;
    }
  }

  /** Runs a body that only reads, or that throws after its reads and writes. */
  void runUncommittedTransaction(Application application, Client client) {
    long startNanos = scheduler.getNowNanos();
    List<ItemQuery> queries = generator.drawQueries(1);
    boolean isThrowing = scheduler.drawBoolean(0.5);
    Function<Transaction, ViewRecord> body =
        transaction -> {
          ViewRecord reads = application.runQueries(client, transaction, queries);
          if (isThrowing) {
            // No attempt has these writes, so their commit would violate P4.
            generator.drawWrites(Map.of()).forEach(write -> Schema.applyWrite(transaction, write));
            throw new BodyException(reads);
          }
          return reads;
        };
    ViewRecord view;
    try {
      CommitResult<ViewRecord> result = callTransact(client, DEFAULT_TIMEOUT, body);
      view = new ViewRecord(result.value().host(), result.revision(), result.value().results());
    } catch (BodyException e) {
      view = e.reads;
    }
    history.views.add(view);
    recordCall(CallKind.UNCOMMITTED_TRANSACTION, application, startNanos, view.revision());
  }

  /** A commit that changes nothing returns a current revision at which its reads still hold. */
  void commitWithoutChanges(Application application, Client client) {
    long startNanos = scheduler.getNowNanos();
    List<ItemQuery> queries = generator.drawQueries(1);
    CommitResult<ViewRecord> result =
        client.transact(
            transaction -> {
              ViewRecord reads = application.runQueries(client, transaction, queries);
              transaction.requireAbsent(Schema.ITEMS, "absent");
              return reads;
            });
    history.views.add(
        new ViewRecord(result.value().host(), result.revision(), result.value().results()));
    recordCall(CallKind.COMMIT, application, startNanos, result.revision());
  }

  /** Resolves the id of any process, often one whose commit is still in flight. */
  void resolveRandomId(Application application, Client client) {
    if (!announcedIds.isEmpty()) {
      resolveId(
          application,
          client,
          scheduler.drawBoolean(0.5)
              ? announcedIds.getLast()
              : scheduler.drawElement(announcedIds));
    }
  }

  /** Resolves every id whose outcome was reported as unknown. */
  void resolveUnknownIds(Application application, Client client) {
    unknownIds.forEach(id -> resolveId(application, client, id));
  }

  /** Waits for the revision that the latest call of any process returned. */
  void waitForPropagation(Application application, Client client) {
    long startNanos = scheduler.getNowNanos();
    long revision = Math.max(1, history.getLastRevision());
    client.waitForPropagation(revision);
    recordCall(CallKind.BARRIER, application, startNanos, revision);
  }

  void changeRandomIndex(Client client) {
    ItemIndex index = generator.drawIndex();
    if (scheduler.drawBoolean(0.5)) {
      client.dropIndex(index.getName());
    }
    SimulationLog.recordEvent("index creation", client.createIndex(Schema.createSpec(index)));
  }

  private <T> CommitResult<T> callTransact(
      Client client, Duration timeout, Function<Transaction, T> body) {
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(timeout);
    return scheduler.drawBoolean(0.3)
        ? Futures.joinFuture(client.transactAsync(options, body))
        : client.transact(options, body);
  }

  private Attempt runBody(
      Application application,
      Client client,
      Transaction transaction,
      List<ItemQuery> queries,
      List<ItemWrite> writes) {
    ViewRecord reads = null;
    if (!queries.isEmpty()) {
      reads = application.runQueries(client, transaction, queries);
      history.views.add(reads);
    }
    writes.forEach(write -> Schema.applyWrite(transaction, write));
    Attempt attempt = new Attempt(Integer.toString(history.attempts.size()), reads, writes);
    history.attempts.add(attempt);
    transaction.put(Schema.MARKERS, attempt.markerKey(), "");
    if (scheduler.drawBoolean(0.5)) {
      transaction.beforeCommit(
          id -> {
            announcedIds.add(id);
            markerKeys.put(id, attempt.markerKey());
          });
    }
    return attempt;
  }

  private void resolveId(Application application, Client client, TransactionId id) {
    long startNanos = scheduler.getNowNanos();
    try {
      long revision = client.resolveCommit(id).revision();
      history.resolutions.add(new Outcome(markerKeys.get(id), revision, id.toString()));
      recordCall(CallKind.RESOLUTION, application, startNanos, revision);
    } catch (OutcomeUnknownException e) {
      // The store may forget an outcome that it told the client, but not one that was unknown.
      assertThat(unknownIds).as("P2Resolvable: %s", e.getMessage()).doesNotContain(id);
    }
  }

  private void recordCommit(CommitResult<Attempt> result) {
    history.acknowledgements.add(
        new Outcome(
            result.value().markerKey(), result.revision(), result.transactionId().toString()));
    for (ItemWrite write : result.value().writes()) {
      if (write instanceof ItemWrite.Put put) {
        knownRevisions.put(put.key(), result.revision());
      } else if (write instanceof ItemWrite.Delete delete) {
        knownRevisions.remove(delete.key());
      }
    }
  }

  private void recordRefusal(List<Attempt> attempts, String detail) {
    if (!attempts.isEmpty()) {
      history.refusals.add(new Outcome(attempts.getLast().markerKey(), 0, detail));
      SimulationLog.recordEvent("uncommitted attempt", history.refusals.getLast());
    }
  }

  private void recordCall(CallKind kind, Application application, long startNanos, long revision) {
    history.calls.add(
        new Call(
            kind,
            application.process.getHost(),
            startNanos,
            startNanos,
            scheduler.getNowNanos(),
            revision));
    SimulationLog.recordEvent(kind.name().toLowerCase(Locale.ROOT), history.calls.getLast());
  }
}

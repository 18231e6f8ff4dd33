package io.revmirror.systemtests.faults.worker;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Transaction;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.transaction.ReadRevisionSource;
import io.revmirror.systemtests.faults.history.CountGuard;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.KeySpace;
import io.revmirror.systemtests.faults.history.Mutation;
import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.Outcome;
import io.revmirror.systemtests.faults.history.RowState;
import io.revmirror.systemtests.faults.history.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/** Commits through the Java API, and records each attempt before it is sent. Thread-safe. */
final class WriteRecorder {
  private static final int BULK_ROW_COUNT = 2000;

  /** A key and the row that it must still have at the commit. */
  private record ExpectedRow(String key, Optional<RowState> row) {}

  private record Plan(
      List<Selection> reads,
      List<ExpectedRow> expectedRows,
      List<CountGuard> countGuards,
      List<Mutation> writes) {}

  private final Client client;
  private final Schema schema;
  private final KeySpace keySpace;
  private final HistoryFile history;
  private final AtomicLong lastSequence = new AtomicLong();

  WriteRecorder(Client client, Schema schema, KeySpace keySpace, HistoryFile history) {
    this.client = client;
    this.schema = schema;
    this.keySpace = keySpace;
    this.history = history;
  }

  /** Runs a random transaction, and returns whether it committed. */
  boolean runTransaction(RandomGenerator random) {
    return commitRandomPlan(random) != 0;
  }

  /** Runs a random transaction, and waits for the propagation of its revision. */
  void runRevocation(RandomGenerator random) {
    long revision = commitRandomPlan(random);
    if (revision == 0) {
      return;
    }
    long startNanos = System.nanoTime();
    try {
      client.waitForPropagation(revision);
      history.appendEvent(
          new Event.Barrier(history.getProcess(), startNanos, System.nanoTime(), revision));
    } catch (UnavailableException e) {
      history.appendFailure("BARRIER", e.getCode().name());
    }
  }

  /** Returns the revision, or 0 unless the transaction is known to have committed. */
  private long commitRandomPlan(RandomGenerator random) {
    List<String> receiptKeys = new CopyOnWriteArrayList<>();
    long startNanos = System.nanoTime();
    Outcome outcome = Outcome.COMMITTED;
    long revision = 0;
    try {
      Plan plan = choosePlan(random);
      revision = client.write(transaction -> runAttempt(transaction, plan, receiptKeys)).revision();
    } catch (RevmirrorException e) {
      outcome = e instanceof OutcomeUnknownException ? Outcome.UNKNOWN : Outcome.NOT_COMMITTED;
      history.appendFailure("WRITE", e.getCode().name());
    }
    history.appendEvent(
        new Event.Write(
            history.getProcess(), startNanos, System.nanoTime(), outcome, revision, receiptKeys));
    return revision;
  }

  /** Inserts rows that are never changed, so that each is its own receipt. */
  void runBulkJob() {
    String job = "bulk-" + createUniqueName();
    List<String> keys = new ArrayList<>();
    long revision = 0;
    BulkWriter writer = client.openBulkWriter();
    try (writer) {
      for (int index = 0; index < BULK_ROW_COUNT; index++) {
        String key = Items.KEY_PREFIX + job + "/" + index;
        String value = Items.formatValue(job, job, index);
        keys.add(key);
        history.appendEvent(
            new Event.Attempt(
                history.getProcess(),
                System.nanoTime(),
                key,
                null,
                0,
                List.of(),
                List.of(),
                List.of(),
                List.of(Mutation.ofPut(key, value))));
        writer.put(schema.getTable(), key, value);
      }
      revision = writer.flush();
    } catch (RevmirrorException e) {
      history.appendFailure("BULK", e.getCode().name());
    }
    history.appendEvent(
        new Event.BulkWrite(
            history.getProcess(),
            System.nanoTime(),
            revision,
            keys.subList(0, (int) writer.getSavedCount())));
  }

  private Plan choosePlan(RandomGenerator random) {
    Items items = new Items(random, keySpace);
    String key = items.chooseKey();
    List<Mutation> writes = items.chooseWrites(key);
    return switch (random.nextInt(10)) {
      case 0 -> new Plan(List.of(), List.of(), List.of(), writes);
      case 1 -> new Plan(List.of(), List.of(readExpectedRow(key)), List.of(), writes);
      case 2 ->
          new Plan(
              List.of(),
              List.of(),
              List.of(new CountGuard(items.chooseEntry(Items.OWNER), 2)),
              List.of(writes.getFirst(), chooseCounterWrite(items.getCounterKey(), random)));
      default -> new Plan(items.chooseSelections(), List.of(), List.of(), writes);
    };
  }

  private static Mutation chooseCounterWrite(String key, RandomGenerator random) {
    return random.nextInt(4) == 0
        ? Mutation.ofPut(key, Schema.COUNTER_VALUE_PREFIX + random.nextInt(1000) + "}")
        : Mutation.ofIncrement(key, random.nextInt(1, 10));
  }

  private ExpectedRow readExpectedRow(String key) {
    return new ExpectedRow(
        key,
        client.read(view -> view.getRow(schema.getTable(), key)).value().map(Schema::toRowState));
  }

  private void runAttempt(Transaction transaction, Plan plan, List<String> receiptKeys) {
    List<Observation> reads = schema.runSelections(transaction, plan.reads());
    long readRevision = reads.isEmpty() ? 0 : ReadRevisionSource.getReadRevision(transaction);
    List<Observation> comparisons =
        plan.expectedRows().stream().map(expected -> requireRow(transaction, expected)).toList();
    for (CountGuard guard : plan.countGuards()) {
      transaction.requireCountAtMost(schema.createQuery(guard.selection()), guard.maxCount());
    }
    String receiptKey = Items.RECEIPT_PREFIX + createUniqueName();
    List<Mutation> writes = new ArrayList<>(plan.writes());
    writes.add(Mutation.ofPut(receiptKey, ""));
    writes.forEach(write -> schema.applyMutation(transaction, write));
    transaction.beforeCommit(
        id -> {
          receiptKeys.add(receiptKey);
          history.appendEvent(
              new Event.Attempt(
                  history.getProcess(),
                  System.nanoTime(),
                  receiptKey,
                  id.toString(),
                  readRevision,
                  reads,
                  comparisons,
                  plan.countGuards(),
                  writes));
        });
  }

  private Observation requireRow(Transaction transaction, ExpectedRow expected) {
    expected
        .row()
        .ifPresentOrElse(
            row -> transaction.requireModRevision(schema.getTable(), row.key(), row.modRevision()),
            () -> transaction.requireAbsent(schema.getTable(), expected.key()));
    return Observation.ofRows(Selection.ofKey(expected.key()), expected.row().stream().toList());
  }

  private String createUniqueName() {
    return history.getProcess() + "-" + lastSequence.incrementAndGet();
  }
}

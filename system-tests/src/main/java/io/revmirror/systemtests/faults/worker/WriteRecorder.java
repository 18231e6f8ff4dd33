package io.revmirror.systemtests.faults.worker;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.RevmirrorException;
import io.revmirror.client.Transaction;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.internal.Futures;
import io.revmirror.client.internal.transaction.ReadRevisionSource;
import io.revmirror.systemtests.faults.history.CountGuard;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.KeySpace;
import io.revmirror.systemtests.faults.history.Mutation;
import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.Outcome;
import io.revmirror.systemtests.faults.history.OwnerGuard;
import io.revmirror.systemtests.faults.history.RowState;
import io.revmirror.systemtests.faults.history.Selection;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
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
      List<OwnerGuard> ownerGuards,
      List<Mutation> writes) {
    static Plan ofWrites(List<Mutation> writes) {
      return new Plan(List.of(), List.of(), List.of(), List.of(), writes);
    }
  }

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

  private long commitRandomPlan(RandomGenerator random) {
    return commitPlan(() -> choosePlan(random));
  }

  /** Returns the revision, or 0 unless the transaction is known to have committed. */
  private long commitPlan(Supplier<Plan> planSupplier) {
    List<String> receiptKeys = new CopyOnWriteArrayList<>();
    long startNanos = System.nanoTime();
    Outcome outcome = Outcome.COMMITTED;
    long revision = 0;
    try {
      Plan plan = planSupplier.get();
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

  /** Runs a bulk job. Half of them have a guard on a lock, which they lose at a random row. */
  void runBulkJob(RandomGenerator random) {
    String job = "bulk-" + createUniqueName();
    if (random.nextBoolean()) {
      insertRows(job, client.openBulkWriter(), List.of(), _ -> {});
      return;
    }
    OwnerGuard lock = new OwnerGuard(Items.KEY_PREFIX + job + "/lock", job);
    if (commitWrite(Mutation.ofPut(lock.key(), Items.formatValue(job, job, 0))) == 0) {
      return;
    }
    Mutation release =
        random.nextBoolean()
            ? Mutation.ofDelete(lock.key())
            : Mutation.ofPut(lock.key(), Items.formatValue(job + "-successor", job, 0));
    CompletableFuture<Boolean> trigger = new CompletableFuture<>();
    CompletableFuture<?> released =
        trigger.thenRunAsync(() -> commitWrite(release), Thread::startVirtualThread);
    int releaseIndex = random.nextInt(BULK_ROW_COUNT);
    insertRows(
        job,
        client.openBulkWriter(
            TransactionOptions.DEFAULT, guards -> schema.requireOwner(guards, lock)),
        List.of(lock),
        index -> {
          if (index == releaseIndex) {
            trigger.complete(true);
          }
        });
    trigger.complete(true);
    Futures.joinFuture(released);
  }

  private long commitWrite(Mutation write) {
    return commitPlan(() -> Plan.ofWrites(List.of(write)));
  }

  /** Inserts rows that are never changed, so that each is its own receipt. Closes the writer. */
  private void insertRows(
      String job, BulkWriter writer, List<OwnerGuard> guards, IntConsumer beforeRow) {
    List<String> keys = new ArrayList<>();
    long revision = 0;
    try (writer) {
      for (int index = 0; index < BULK_ROW_COUNT; index++) {
        beforeRow.accept(index);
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
                guards,
                List.of(Mutation.ofPut(key, value))));
        writer.put(schema.getTable(), key, value);
      }
      revision = writer.flush();
    } catch (RevmirrorException e) {
      history.appendFailure("BULK", e.getCode().name());
    }
    Set<String> savedKeys = new HashSet<>(keys.subList(0, (int) writer.getSavedCount()));
    for (BulkWriter.WriteRange range : writer.getSavedRanges()) {
      savedKeys.addAll(keys.subList((int) range.start(), (int) range.end()));
    }
    history.appendEvent(
        new Event.BulkWrite(
            history.getProcess(),
            System.nanoTime(),
            revision,
            List.copyOf(savedKeys),
            writer.getUnresolvedTransactionIds().isEmpty()
                ? keys.stream().filter(key -> !savedKeys.contains(key)).toList()
                : List.of()));
  }

  private Plan choosePlan(RandomGenerator random) {
    Items items = new Items(random, keySpace);
    String key = items.chooseKey();
    List<Mutation> writes = items.chooseWrites(key);
    return switch (random.nextInt(11)) {
      case 0 -> Plan.ofWrites(writes);
      case 1 -> new Plan(List.of(), List.of(readExpectedRow(key)), List.of(), List.of(), writes);
      case 2 ->
          new Plan(
              List.of(),
              List.of(),
              List.of(new CountGuard(items.chooseEntry(Items.OWNER), 2)),
              List.of(),
              List.of(writes.getFirst(), chooseCounterWrite(items.getCounterKey(), random)));
      case 3 ->
          new Plan(
              List.of(),
              List.of(),
              List.of(),
              random.nextInt(3) == 0 ? List.of(items.chooseOwnerGuard(key)) : List.of(),
              List.of(items.choosePartUpdate(key)));
      default -> new Plan(items.chooseSelections(), List.of(), List.of(), List.of(), writes);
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
    plan.ownerGuards().forEach(guard -> schema.requireOwner(transaction, guard));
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
                  plan.ownerGuards(),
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

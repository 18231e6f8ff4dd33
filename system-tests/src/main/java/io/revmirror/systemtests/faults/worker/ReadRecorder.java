package io.revmirror.systemtests.faults.worker;

import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.Mirror;
import io.revmirror.client.ReadResult;
import io.revmirror.client.Snapshot;
import io.revmirror.client.StaleReadResult;
import io.revmirror.client.Transaction;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.internal.Futures;
import io.revmirror.systemtests.faults.history.Event;
import io.revmirror.systemtests.faults.history.HistoryFile;
import io.revmirror.systemtests.faults.history.Items;
import io.revmirror.systemtests.faults.history.KeySpace;
import io.revmirror.systemtests.faults.history.Observation;
import io.revmirror.systemtests.faults.history.ReadMode;
import io.revmirror.systemtests.faults.history.Selection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Reads through the Java API and records the results. Thread-safe. */
final class ReadRecorder {
  private record CallbackResult(List<Observation> observations, long validAtNanos) {}

  @SuppressWarnings("serial")
  private static final class BodyException extends RuntimeException {
    final ReadResult<CallbackResult> result;

    BodyException(ReadResult<CallbackResult> result) {
      this.result = result;
    }
  }

  private final AtomicLong transactionCount = new AtomicLong();
  private final Client client;
  private final Schema schema;
  private final KeySpace keySpace;
  private final HistoryFile history;
  private volatile long lastRevision;

  ReadRecorder(Client client, Schema schema, KeySpace keySpace, HistoryFile history) {
    this.client = client;
    this.schema = schema;
    this.keySpace = keySpace;
    this.history = history;
  }

  /**
   * Runs two random queries after {@code delay} inside the view, and returns whether it succeeded.
   */
  boolean readItems(RandomGenerator random, ReadMode mode, Duration delay) {
    Items items = new Items(random, keySpace);
    return recordRead(mode, delay, items.chooseSelections());
  }

  long getLastRevision() {
    return lastRevision;
  }

  boolean readEverything() {
    return recordRead(
        ReadMode.PINNED,
        Duration.ZERO,
        List.of(
            Selection.ofPrefix(Items.KEY_PREFIX),
            Selection.ofPrefix("").asCount(),
            Selection.ofPrefix(Items.RECEIPT_PREFIX).asCount(),
            Selection.ofEntry(Items.OWNER, ""),
            Selection.ofEntry(Items.COLOR, "")));
  }

  /**
   * Counts all rows and index entries, which reveals a missing or surplus one anywhere. A partial
   * mirror must refuse some of these queries.
   */
  boolean countEverything() {
    return recordRead(
        ReadMode.DEFAULT,
        Duration.ZERO,
        List.of(
            Selection.ofPrefix("").asCount(),
            Selection.ofPrefix(Items.RECEIPT_PREFIX).withLimit(2, /* isReverse= */ true),
            Selection.ofKey(Items.RECEIPT_PREFIX + "absent"),
            Selection.ofEntry(Items.OWNER, "").asCount(),
            Selection.ofEntry(Items.COLOR, "").asCount()));
  }

  private boolean recordRead(ReadMode mode, Duration delay, List<Selection> selections) {
    Function<View, CallbackResult> callback =
        view -> {
          LockSupport.parkNanos(delay.toNanos());
          return new CallbackResult(schema.runSelections(view, selections), System.nanoTime());
        };
    // A revision slightly ahead of this process stands for a token from another server.
    long minRevision = mode == ReadMode.AT_LEAST ? lastRevision + 10 : 0;
    long startNanos = System.nanoTime();
    try {
      ReadResult<CallbackResult> result =
          switch (mode) {
            case DEFAULT -> client.read(callback);
            case FRESH -> client.readFresh(callback);
            case AT_LEAST -> client.readAtLeast(minRevision, callback);
            case STALE -> readStale(callback);
            case PINNED -> readPinned(callback, startNanos);
            case TRANSACTION -> readInTransaction(callback);
          };
      lastRevision = result.revision();
      history.appendEvent(
          new Event.Read(
              history.getProcess(),
              client instanceof Mirror || mode == ReadMode.TRANSACTION ? mode : ReadMode.FRESH,
              startNanos,
              result.value().validAtNanos(),
              System.nanoTime(),
              minRevision,
              result.revision(),
              result.value().observations()));
      return true;
    } catch (UnavailableException e) {
      history.appendFailure(mode.name(), e.getCode().name());
      return false;
    }
  }

  private ReadResult<CallbackResult> readStale(Function<View, CallbackResult> callback) {
    StaleReadResult<CallbackResult> result =
        ((Mirror) client).readStale(Duration.ofMinutes(1), callback);
    long validAtNanos =
        result.value().validAtNanos() + Duration.ofSeconds(2).minus(result.staleness()).toNanos();
    return new ReadResult<>(
        new CallbackResult(result.value().observations(), validAtNanos), result.revision());
  }

  /**
   * Alternates between bodies that return and throw, and between blocking and asynchronous calls.
   */
  private ReadResult<CallbackResult> readInTransaction(Function<View, CallbackResult> callback) {
    long variant = transactionCount.getAndIncrement() % 4;
    Function<Transaction, CallbackResult> body =
        transaction -> {
          CallbackResult result = callback.apply(transaction);
          if (variant % 2 == 1) {
            // No attempt has this write, so its commit would make the store differ from the model.
            transaction.put(schema.getTable(), "discarded", "");
            throw new BodyException(new ReadResult<>(result, transaction.getRevision()));
          }
          return result;
        };
    try {
      CommitResult<CallbackResult> result =
          variant < 2 ? client.transact(body) : Futures.joinFuture(client.transactAsync(body));
      return new ReadResult<>(result.value(), result.revision());
    } catch (BodyException e) {
      return e.result;
    }
  }

  /** The staleness bound applies to a snapshot only when it is pinned. */
  private ReadResult<CallbackResult> readPinned(
      Function<View, CallbackResult> callback, long startNanos) {
    try (Snapshot snapshot = client.pinSnapshot()) {
      long revision = snapshot.getRevision();
      return new ReadResult<>(
          new CallbackResult(callback.apply(snapshot).observations(), startNanos), revision);
    }
  }
}

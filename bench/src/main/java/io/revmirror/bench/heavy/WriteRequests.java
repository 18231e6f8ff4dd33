package io.revmirror.bench.heavy;

import static java.util.Objects.requireNonNull;

import io.revmirror.bench.worker.Phase;
import io.revmirror.client.CommitOutcome;
import io.revmirror.client.CommitResult;
import io.revmirror.client.RejectedException;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One thread's requests that are expensive for what they write, or by their number. */
final class WriteRequests {
  static final String BUILT_INDEX_PREFIX = HeavyData.INDEX_PREFIX + "built_";

  private static final int LARGE_VALUE_BYTES = 1_000_000;
  private static final int MOVED_ROW_COUNT = 10_000;
  private static final int COUNT_GUARD_COUNT = 256;
  private static final int KEY_GUARD_COUNT = 50_000;
  private static final int PIPELINED_CALL_COUNT = 64;

  /** Threads share this many rows, which bounds the memory of every node and mirror. */
  private static final int ARRAY_ROW_COUNT = 16;

  private final HeavyClient client;
  private final StoreClient store;
  private final int threadIndex;
  private final byte[] ownKey;
  private final RandomGenerator random;

  WriteRequests(HeavyClient client, int threadIndex) {
    this.client = client;
    this.threadIndex = threadIndex;
    store = client.store;
    ownKey = HeavyData.createKey("thread/" + threadIndex);
    random = client.recorder.createRandom("heavy " + threadIndex);
  }

  void deleteAndRewriteWideRows() {
    int setIndex = threadIndex % HeavyData.WIDE_SET_COUNT;
    store.write(transaction -> HeavyData.createWideKeys(setIndex).forEach(transaction::delete));
    // All threads together may have gigabytes left to write when the phase ends.
    Phase phase = client.recorder.getPhase();
    HeavyData.createWideKeys(setIndex).stream()
        .takeWhile(_ -> phase.getElapsedNanos() < phase.durationNanos())
        .forEach(key -> store.put(key, HeavyData.WIDE_VALUE));
  }

  /** A count guard is checked after the writes, so the leader derives all their index changes. */
  void deleteWideRowsUnderFailingGuard() {
    try {
      store.write(
          transaction -> {
            HeavyData.createWideKeys(threadIndex % HeavyData.WIDE_SET_COUNT)
                .forEach(transaction::delete);
            transaction.requireCountAtMost(HeavyData.FIRST_WIDE_INDEX.select(), 0);
          });
      client.addViolation("a delete committed although its count guard does not hold");
    } catch (RejectedException rejection) {
      if (rejection.getCode() != ErrorCode.GUARD_FAILED) {
        throw rejection;
      }
    }
  }

  void incrementCounter() {
    incrementThrough(store);
  }

  void incrementInNewSession() {
    try (StoreClient session = client.connectStoreClient()) {
      incrementThrough(session);
    }
  }

  private void incrementThrough(StoreClient session) {
    client.countIncrement(
        () ->
            session.write(
                transaction -> transaction.increment(HeavyData.createCounterKey(), "/count", 1)));
  }

  void readAndWriteCounter() {
    client.countIncrement(
        () ->
            client.mirror.write(
                transaction -> {
                  long count = HeavyClient.readCounter(transaction) + 1;
                  transaction.put(
                      HeavyData.createCounterKey(), Keys.fromString("{\"count\":" + count + "}"));
                }));
  }

  void replaceArray() {
    int firstTag = random.nextInt(1_000_000);
    String value =
        IntStream.range(firstTag, firstTag + HeavyData.ARRAY_LENGTH)
            .mapToObj(tag -> "\"" + tag + "\"")
            .collect(Collectors.joining(",", "{\"tags\":[", "]}"));
    store.put(
        Keys.fromString(HeavyData.ARRAY_PREFIX + threadIndex % ARRAY_ROW_COUNT),
        Keys.fromString(value));
  }

  void putLargeValues() {
    byte[] firstValue = new byte[LARGE_VALUE_BYTES];
    byte[] secondValue = new byte[LARGE_VALUE_BYTES];
    random.nextBytes(firstValue);
    random.nextBytes(secondValue);
    store.write(
        transaction -> {
          transaction.put(HeavyData.createKey("large/1"), firstValue);
          transaction.put(HeavyData.createKey("large/2"), secondValue);
        });
  }

  void moveManyRows() {
    List<byte[]> keys =
        random
            .ints(MOVED_ROW_COUNT, 0, client.smallRowCount)
            .mapToObj(HeavyData::createSmallKey)
            .toList();
    byte[] value = HeavyData.createSmallValue(random.nextInt(client.smallRowCount));
    store.write(transaction -> keys.forEach(key -> transaction.put(key, value)));
  }

  void putUnderManyGuards() {
    store.write(
        transaction -> {
          for (int index = 0; index < COUNT_GUARD_COUNT; index++) {
            transaction.requireCountAtMost(
                HeavyData.BY_GROUP
                    .select()
                    .lessThan(HeavyData.getGroupName(index * HeavyData.GROUP_ROW_COUNT)),
                client.smallRowCount);
          }
          for (int index = 0; index < KEY_GUARD_COUNT; index++) {
            transaction.requireAbsent(HeavyData.createSmallKey(client.smallRowCount + index));
          }
          transaction.put(ownKey, ownKey);
        });
  }

  void sendSmallCommits() {
    List<CommitResult<Boolean>> results =
        pipelineCalls(
            () ->
                store.transactAsync(
                    transaction -> {
                      transaction.put(ownKey, ownKey);
                      return true;
                    }));
    client.checkAnswer(
        "the number of distinct revisions",
        (long) results.size(),
        results.stream().mapToLong(CommitResult::revision).distinct().count());
  }

  void resolveOwnCommit() {
    AtomicReference<TransactionId> id = new AtomicReference<>(TransactionId.NONE);
    long revision =
        store
            .write(
                transaction -> {
                  transaction.put(ownKey, ownKey);
                  transaction.beforeCommit(id::set);
                })
            .revision();
    for (CommitOutcome outcome :
        pipelineCalls(() -> store.resolveCommitAsync(requireNonNull(id.get())))) {
      client.checkAnswer("the resolved revision of " + id, revision, outcome.revision());
    }
  }

  void createAndDropIndex() {
    String name = BUILT_INDEX_PREFIX + threadIndex;
    String keyPrefix = HeavyData.SMALL_PREFIX + HeavyData.getGroupName(0);
    store.createIndex(IndexSpec.of(name, keyPrefix, IndexField.ofJson("/group")));
    store.waitForIndex(name, HeavyData.TIMEOUT);
    client.checkAnswer(
        "the size of " + name,
        (long) HeavyData.GROUP_ROW_COUNT,
        store.read(view -> view.count(Table.ofBytes(keyPrefix).getIndex(name))).value());
    store.dropIndex(name);
  }

  /** Starts {@link #PIPELINED_CALL_COUNT} calls and waits for all, also if one fails. */
  static <T> List<T> pipelineCalls(Supplier<CompletableFuture<T>> call) {
    List<CompletableFuture<T>> calls = Stream.generate(call).limit(PIPELINED_CALL_COUNT).toList();
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).join();
    return calls.stream().map(CompletableFuture::join).toList();
  }
}

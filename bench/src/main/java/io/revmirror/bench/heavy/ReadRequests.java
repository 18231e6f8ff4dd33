package io.revmirror.bench.heavy;

import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.bench.system.Timing;
import io.revmirror.client.Query;
import io.revmirror.client.ReadResult;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One thread's requests that are expensive for what they read. */
record ReadRequests(HeavyClient client, int threadIndex) {
  private static final int READ_KEY_COUNT = 50_000;
  private static final int READ_RANGE_COUNT = 20_000;
  private static final Duration SLOW_BODY_DURATION = Duration.ofMillis(300);

  void commitAfterManyGets() {
    commitAfter(
        view -> IntStream.range(0, READ_KEY_COUNT).forEach(index -> checkRow(view, 2 * index)));
  }

  void commitAfterManyRanges() {
    commitAfter(
        view -> {
          for (int index = 0; index < READ_RANGE_COUNT; index++) {
            Query<byte[]> range =
                Table.RAW
                    .selectAll()
                    .atLeast(HeavyData.createSmallKey(4 * index))
                    .lessThan(HeavyData.createSmallKey(4 * index + 2));
            client.checkAnswer("the size of a key range", 2L, view.count(range));
          }
        });
  }

  void commitAfterLargeFind() {
    commitAfter(
        view ->
            client.checkAnswer(
                "the number of found rows",
                HeavyData.GROUP_ROW_COUNT,
                view.find(HeavyData.BY_GROUP, HeavyData.getGroupName(0)).size()));
  }

  /** Each thread reads another one of the devices that the fleet writes most often. */
  void commitSlowly() {
    TableLayout devices = client.worker.getDataset().getTable(RecordType.DEVICE);
    byte[] key = devices.createKey(devices.getRowIdByRank(threadIndex));
    commitAfter(
        view -> {
          byte[] value = view.get(key).orElseThrow();
          Timing.sleepUninterruptibly(SLOW_BODY_DURATION);
          client.checkAnswer("a repeated read", value, view.get(key).orElse(null));
        });
  }

  void scanStore() {
    AtomicInteger rowCount = new AtomicInteger();
    try (Snapshot snapshot = client.store.pinSnapshot()) {
      snapshot.forEach(
          threadIndex % 2 == 0 ? HeavyData.SMALL_TABLE.selectAll() : HeavyData.BY_GROUP.select(),
          row ->
              client.checkAnswer(
                  "a scanned key",
                  HeavyData.createSmallKey(rowCount.getAndIncrement()),
                  row.rawKey()));
    }
    client.checkAnswer("the number of scanned rows", client.smallRowCount, rowCount.get());
  }

  void countInStore() {
    client.checkAnswer(
        "the store's count",
        (long) client.smallRowCount,
        client.store.read(view -> view.count(HeavyData.BY_GROUP)).value());
  }

  void readFresh() {
    for (ReadResult<Long> result :
        WriteRequests.pipelineCalls(
            () -> client.mirror.readFreshAsync(view -> view.count(HeavyData.BY_GROUP)))) {
      client.checkAnswer("a fresh count", (long) client.smallRowCount, result.value());
    }
  }

  private void checkRow(View view, int rowNumber) {
    client.checkAnswer(
        "a small row",
        HeavyData.createSmallValue(rowNumber),
        view.get(HeavyData.createSmallKey(rowNumber)).orElse(null));
  }

  private void commitAfter(Consumer<View> reads) {
    byte[] ownKey = HeavyData.createKey("thread/" + threadIndex);
    client.mirror.write(
        transaction -> {
          reads.accept(transaction);
          transaction.put(ownKey, ownKey);
        });
  }
}

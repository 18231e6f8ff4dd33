package io.revmirror.bench.heavy;

import io.revmirror.bench.report.Progress;
import io.revmirror.bench.system.Timing;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.Index;
import io.revmirror.client.OutcomeUnknownException;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Table;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The rows and indexes that a case needs. All are outside the data set of the fleet. */
enum HeavyData {
  NONE,
  /** {@code --heavy-rows} rows, in index entries of {@link #GROUP_ROW_COUNT}. */
  SMALL_ROWS,
  /** Sets of rows of 150 KB, each under 16 indexes. */
  WIDE_ROWS,
  /** The counter, in a row of 1 MB. */
  LARGE_COUNTER,
  /** An index on an array member, without rows. */
  ARRAY_INDEX;

  static final String KEY_PREFIX = "heavy/";
  static final String INDEX_PREFIX = "heavy_";
  static final String SMALL_PREFIX = KEY_PREFIX + "small/";
  static final String WIDE_PREFIX = KEY_PREFIX + "wide/";
  static final String ARRAY_PREFIX = KEY_PREFIX + "arrays/";
  static final int GROUP_ROW_COUNT = 10_000;
  static final int WIDE_SET_COUNT = 4;
  static final int WIDE_SET_ROW_COUNT = 100;
  static final int ARRAY_LENGTH = 20_000;
  static final Table<byte[]> SMALL_TABLE = Table.ofBytes(SMALL_PREFIX);
  static final Index<byte[]> BY_GROUP = SMALL_TABLE.getIndex(INDEX_PREFIX + "group");
  static final Index<byte[]> FIRST_WIDE_INDEX =
      Table.ofBytes(WIDE_PREFIX).getIndex(INDEX_PREFIX + "field0");
  static final Duration TIMEOUT = Duration.ofMinutes(5);

  private static final int WIDE_INDEX_COUNT = 16;
  static final byte[] WIDE_VALUE =
      createPaddedValue(
          150_000,
          IntStream.range(0, WIDE_INDEX_COUNT)
              .mapToObj(index -> "\"field" + index + "\":\"x\"")
              .collect(Collectors.joining(",")));

  /** Keys have equal lengths, so they sort by {@code rowNumber}. */
  static byte[] createSmallKey(int rowNumber) {
    return Keys.fromString(SMALL_PREFIX + (10_000_000_000L + rowNumber));
  }

  static byte[] createSmallValue(int rowNumber) {
    return Keys.fromString("{\"group\":\"" + getGroupName(rowNumber) + "\"}");
  }

  /** Returns the digits that the keys of the group of {@code rowNumber} start with. */
  static String getGroupName(int rowNumber) {
    return Long.toString((10_000_000_000L + rowNumber) / GROUP_ROW_COUNT);
  }

  static byte[] createKey(String name) {
    return Keys.fromString(KEY_PREFIX + name);
  }

  static byte[] createCounterKey() {
    return createKey("counter");
  }

  static List<byte[]> createWideKeys(int setIndex) {
    return IntStream.range(0, WIDE_SET_ROW_COUNT)
        .mapToObj(index -> Keys.fromString(WIDE_PREFIX + setIndex + "/" + index))
        .toList();
  }

  static void writeWideRows(Client store, int setIndex) {
    try (BulkWriter writer = store.openBulkWriter()) {
      createWideKeys(setIndex).forEach(key -> writer.put(key, WIDE_VALUE));
    }
  }

  /** Replaces what earlier cases left in {@code store}, which may still be overloaded by them. */
  void replaceData(Client store, int smallRowCount) throws Exception {
    Timing.waitUntil(
        "the store to accept the rows of " + this,
        TIMEOUT,
        () -> {
          try {
            deleteData(store);
            createData(store, smallRowCount);
            return true;
          } catch (UnavailableException | OutcomeUnknownException failure) {
            Progress.printLine("retrying the preparation after " + failure.getCode());
            return false;
          }
        });
  }

  private void createData(Client store, int smallRowCount) {
    switch (this) {
      case NONE -> {}
      case SMALL_ROWS -> {
        createIndex(store, SMALL_PREFIX, "group");
        try (BulkWriter writer = store.openBulkWriter()) {
          IntStream.range(0, smallRowCount)
              .forEach(number -> writer.put(createSmallKey(number), createSmallValue(number)));
        }
      }
      case WIDE_ROWS -> {
        IntStream.range(0, WIDE_INDEX_COUNT)
            .forEach(index -> createIndex(store, WIDE_PREFIX, "field" + index));
        IntStream.range(0, WIDE_SET_COUNT).forEach(setIndex -> writeWideRows(store, setIndex));
      }
      case LARGE_COUNTER ->
          store.put(createCounterKey(), createPaddedValue(1_000_000, "\"count\":0"));
      case ARRAY_INDEX -> createIndex(store, ARRAY_PREFIX, "tags");
    }
  }

  static List<IndexSpec> listIndexes(View view) {
    return view.listIndexes().stream()
        .map(IndexDefinition::spec)
        .filter(spec -> spec.name().startsWith(INDEX_PREFIX))
        .toList();
  }

  private static void deleteData(Client store) {
    store.read(HeavyData::listIndexes).value().forEach(spec -> store.dropIndex(spec.name()));
    List<byte[]> keys = new ArrayList<>();
    try (Snapshot snapshot = store.pinSnapshot()) {
      snapshot.forEach(Table.ofBytes(KEY_PREFIX).selectAll(), row -> keys.add(row.rawKey()));
    }
    try (BulkWriter writer = store.openBulkWriter()) {
      keys.forEach(writer::delete);
    }
  }

  private static void createIndex(Client store, String keyPrefix, String memberName) {
    store.createIndex(
        IndexSpec.of(INDEX_PREFIX + memberName, keyPrefix, IndexField.ofJson("/" + memberName)));
    store.waitForIndex(INDEX_PREFIX + memberName, TIMEOUT);
  }

  /** The padding is an array of digits, which has the most JSON tokens for its size. */
  private static byte[] createPaddedValue(int paddingBytes, String members) {
    String digits =
        new SplittableRandom(0)
            .ints(paddingBytes / 2, 0, 10)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(","));
    return Keys.fromString("{\"padding\":[" + digits + "]," + members + "}");
  }
}

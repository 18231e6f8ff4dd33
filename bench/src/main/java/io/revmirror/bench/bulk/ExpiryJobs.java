package io.revmirror.bench.bulk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.bench.data.Mixer;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.Row;
import io.revmirror.client.StoreClient;
import io.revmirror.client.Table;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;

/** The jobs in which the store deletes rows by itself. Each row is in two indexes. */
final class ExpiryJobs {
  private static final String PREFIX = "sessions/";
  private static final Table<String> ROWS = Table.ofStrings(PREFIX);
  private static final IndexSpec BY_USER =
      IndexSpec.of("sessions_by_user", PREFIX, IndexField.ofJson("/user"));
  private static final IndexSpec BY_EXPIRY =
      IndexSpec.of("sessions_by_expiry", PREFIX, IndexField.ofJson("/at", FieldType.INSTANT))
          .asExpiring();
  private static final Duration BUILD_TIMEOUT = Duration.ofMinutes(15);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
  private static final int ROWS_PER_POLL = 20;
  private static final int USER_COUNT = 100_000;

  private final StoreClient client;
  private final Histogram lagMillis = new Histogram(3);
  private long writtenCount;

  ExpiryJobs(StoreClient client) {
    this.client = client;
  }

  /** Writes rows that are all due, but have no expiring index yet. */
  void loadDueRows(int rowCount) {
    buildIndex(BY_USER);
    Instant time = Instant.now();
    try (BulkWriter writer = client.openBulkWriter()) {
      for (int index = 0; index < rowCount; index++) {
        writer.put(ROWS, createKey(), createValue(time));
      }
    }
  }

  /** Returns when the deletions begin. */
  void buildExpiringIndex() {
    buildIndex(BY_USER);
    buildIndex(BY_EXPIRY);
  }

  /** Returns the number of rows that the store deletes until none remains or the time is over. */
  long waitForWave(BooleanSupplier isRunning) {
    long initialCount = countRows();
    while (countRows() > 0 && isRunning.getAsBoolean()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    return initialCount - countRows();
  }

  /** Writes rows that live for a second, and samples how long the oldest one has been due. */
  long writeShortLivedRows(BooleanSupplier isRunning) {
    long firstCount = writtenCount;
    lagMillis.reset();
    while (isRunning.getAsBoolean()) {
      List<String> keys = new ArrayList<>();
      while (keys.size() < ROWS_PER_POLL) {
        keys.add(createKey());
      }
      String value = createValue(Instant.now().plusSeconds(1));
      client.write(transaction -> keys.forEach(key -> transaction.put(ROWS, key, value)));
      for (Row<String> oldest :
          client
              .read(view -> view.find(ROWS.getIndex(BY_EXPIRY.name()).select().limit(1)))
              .value()) {
        Instant time = Instant.parse(oldest.value().split("\"", -1)[3]);
        lagMillis.recordValue(Math.max(0, Duration.between(time, Instant.now()).toMillis()));
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    return writtenCount - firstCount;
  }

  long getLagP99Millis() {
    return lagMillis.getValueAtPercentile(99);
  }

  /** Waits for the remaining rows to expire, and drops the indexes. */
  void removeTable() {
    waitForWave(() -> true);
    client.dropIndex(BY_EXPIRY.name());
    client.dropIndex(BY_USER.name());
  }

  private void buildIndex(IndexSpec spec) {
    client.createIndex(spec);
    client.waitForIndex(spec.name(), BUILD_TIMEOUT);
  }

  private long countRows() {
    return client.read(view -> view.count(ROWS.selectAll())).value();
  }

  private String createKey() {
    return HexFormat.of().toHexDigits(Mixer.deriveSeed(1, writtenCount++));
  }

  private String createValue(Instant time) {
    return "{\"at\":\""
        + time
        + "\",\"user\":\"u"
        + writtenCount % USER_COUNT
        + "\",\"role\":\"viewer\"}";
  }
}

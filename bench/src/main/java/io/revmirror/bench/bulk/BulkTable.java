package io.revmirror.bench.bulk;

import io.revmirror.bench.data.Mixer;
import io.revmirror.bench.driver.revmirror.RevmirrorMirror;
import io.revmirror.bench.system.Tasks;
import io.revmirror.bench.worker.PhaseRecorder;
import io.revmirror.bench.worker.Worker;
import io.revmirror.bench.worker.WorkerRole;
import io.revmirror.bench.worker.Workload;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * The content of the table that bulk jobs write. Write number n goes to row {@code n % capacity},
 * so two numbers describe the table. As a workload, it has every mirror compare its copy with them.
 *
 * @param firstWrite the oldest write that is neither overwritten nor deleted
 * @param endWrite the number of writes so far
 */
public record BulkTable(int capacity, int rowBytes, long firstWrite, long endWrite)
    implements Workload {
  private static final String KEY_PREFIX = "bulk/";
  private static final int GROUP_COUNT = 1000;
  private static final int SAMPLE_COUNT = 10_000;

  static final IndexSpec BY_GROUP =
      IndexSpec.of("bulk_by_group", KEY_PREFIX, IndexField.ofJson("/group"));

  /** The size of the key and of the value without its payload. */
  static final int FIXED_ROW_BYTES = 50;

  static byte[] createKey(long rowNumber) {
    return Keys.fromString(KEY_PREFIX + HexFormat.of().toHexDigits(Mixer.deriveSeed(0, rowNumber)));
  }

  static byte[] createValue(long writeNumber, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new SplittableRandom(writeNumber).nextBytes(payload);
    return Keys.fromString(
        "{\"group\":\"g"
            + writeNumber % GROUP_COUNT
            + "\",\"payload\":\""
            + HexFormat.of().formatHex(payload)
            + "\"}");
  }

  byte[] getKeyOfWrite(long writeNumber) {
    return createKey(writeNumber % capacity);
  }

  /** The payload is written as two hexadecimal digits for each byte. */
  int getPayloadBytes() {
    return (rowBytes - FIXED_ROW_BYTES) / 2;
  }

  long getRowCount() {
    return endWrite - firstWrite;
  }

  /**
   * Passes the next {@code writeCount} writes to {@code writer}; returns the content after them.
   */
  BulkTable appendWrites(int writeCount, BiConsumer<byte[], byte[]> writer) {
    for (long number = endWrite; number < endWrite + writeCount; number++) {
      writer.accept(getKeyOfWrite(number), createValue(number, getPayloadBytes()));
    }
    return getContentAfter(writeCount);
  }

  BulkTable getContentAfter(int writeCount) {
    return new BulkTable(
        capacity,
        rowBytes,
        Math.max(firstWrite, endWrite + writeCount - capacity),
        endWrite + writeCount);
  }

  @Override
  public List<Tasks.Task> createTasks(Worker worker, PhaseRecorder recorder) {
    if (worker.getSetup().role() == WorkerRole.PARTIAL_PROCESS
        || !(worker.getClient() instanceof RevmirrorMirror mirror)) {
      return List.of();
    }
    return List.of(
        () -> {
          worker.waitForFreshRevision();
          try (Snapshot snapshot = mirror.getClient().pinSnapshot()) {
            compareWith(snapshot, recorder);
          }
        });
  }

  private void compareWith(View view, PhaseRecorder recorder) {
    Table<byte[]> table = Table.ofBytes(KEY_PREFIX);
    long rowCount = view.count(table.selectAll());
    long memberCount = view.count(table.getIndex(BY_GROUP.name()));
    if (rowCount != getRowCount() || memberCount != getRowCount()) {
      recorder
          .getViolations()
          .addViolation(
              "the bulk table has %d rows and %d index entries, expected %d"
                  .formatted(rowCount, memberCount, getRowCount()));
    }
    RandomGenerator random = recorder.createRandom("bulkRows");
    for (int index = 0; index < Math.min(SAMPLE_COUNT, getRowCount()); index++) {
      long writeNumber = random.nextLong(firstWrite, endWrite);
      byte[] value = view.get(getKeyOfWrite(writeNumber)).orElse(null);
      if (!Arrays.equals(value, createValue(writeNumber, getPayloadBytes()))) {
        recorder.getViolations().addViolation("the bulk table lacks write " + writeNumber);
      }
    }
  }
}

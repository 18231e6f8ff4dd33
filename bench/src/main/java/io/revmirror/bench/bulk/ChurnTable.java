package io.revmirror.bench.bulk;

import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.Snapshot;
import io.revmirror.client.Table;
import java.util.Arrays;
import java.util.SplittableRandom;

/** An indexed table of constant size, in which random rows are replaced by rows with new keys. */
final class ChurnTable {
  private static final int ABSENT = -1;

  /** Rows have 50 to 250 bytes. */
  private static final int PAYLOAD_SIZE_COUNT = 101;

  private final Client client;
  private final SplittableRandom random = new SplittableRandom(1);

  /** For each slot, the number of rows that it has had before the current one. */
  private final short[] generations;

  ChurnTable(Client client, int rowCount) {
    this.client = client;
    generations = new short[rowCount];
  }

  void loadRows() {
    client.createIndex(BulkTable.BY_GROUP);
    try (BulkWriter writer = client.openBulkWriter()) {
      for (int slot = 0; slot < generations.length; slot++) {
        writer.put(getKey(slot), getValue(slot));
      }
    }
  }

  /** Replaces up to {@code rowCount} random rows in one commit. */
  void replaceRows(int rowCount) {
    int[] slots = random.ints(rowCount, 0, generations.length).distinct().toArray();
    byte[][] oldKeys = Arrays.stream(slots).mapToObj(this::getKey).toArray(byte[][]::new);
    Arrays.stream(slots).forEach(slot -> generations[slot]++);
    client.write(
        transaction -> {
          Arrays.stream(oldKeys).forEach(transaction::delete);
          Arrays.stream(slots).forEach(slot -> transaction.put(getKey(slot), getValue(slot)));
        });
  }

  void deleteRandomRows(double probability) {
    try (BulkWriter writer = client.openBulkWriter()) {
      for (int slot = 0; slot < generations.length; slot++) {
        if (random.nextDouble() < probability) {
          writer.delete(getKey(slot));
          generations[slot] = ABSENT;
        }
      }
    }
  }

  void rewriteOneRow(int commitCount) {
    generations[0] = (short) Math.max(0, generations[0]);
    for (int count = 0; count < commitCount; count++) {
      client.put(getKey(0), getValue(0));
    }
  }

  /** Checks every row of {@code reader}, and returns the total length of their keys and values. */
  long verifyRows(Client reader) {
    long rowCount = 0;
    long dataBytes = 0;
    try (Snapshot snapshot = reader.pinSnapshot()) {
      for (int slot = 0; slot < generations.length; slot++) {
        if (generations[slot] != ABSENT) {
          byte[] key = getKey(slot);
          byte[] value = getValue(slot);
          if (!Arrays.equals(snapshot.get(key).orElse(null), value)) {
            throw new IllegalStateException("row " + getRowNumber(slot) + " has a wrong value");
          }
          rowCount++;
          dataBytes += key.length + value.length;
        }
      }
      long actualCount = snapshot.count(Table.RAW.selectAll());
      if (actualCount != rowCount) {
        throw new IllegalStateException("found " + actualCount + " rows, expected " + rowCount);
      }
    }
    return dataBytes;
  }

  private byte[] getKey(int slot) {
    return BulkTable.createKey(getRowNumber(slot));
  }

  private byte[] getValue(int slot) {
    long rowNumber = getRowNumber(slot);
    return BulkTable.createValue(
        rowNumber, new SplittableRandom(~rowNumber).nextInt(PAYLOAD_SIZE_COUNT));
  }

  private long getRowNumber(int slot) {
    return ((long) generations[slot] << Integer.SIZE) + slot;
  }
}

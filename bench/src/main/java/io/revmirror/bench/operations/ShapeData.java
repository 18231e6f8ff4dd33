package io.revmirror.bench.operations;

import io.revmirror.bench.data.Mixer;
import io.revmirror.client.BulkWriter;
import io.revmirror.client.Client;
import io.revmirror.client.Table;
import io.revmirror.engine.model.FieldType;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.function.BiConsumer;

/** The rows of one {@link Shape}, computed from their ids so that every answer can be checked. */
final class ShapeData {
  static final String PREFIX = "items/";
  static final Table<Item> ITEMS = Table.ofJson(PREFIX, Item.class);

  private static final int MIN_ROW_COUNT = 20;

  /** Room for the members of an {@link Item} besides its padding. */
  private static final int JSON_OVERHEAD_BYTES = 70;

  private static final int DELETED_ROWS_PER_ROW = 9;

  record Item(long id, long group, long counter, String padding) {}

  private final Shape shape;
  private final int rowCount;
  private final String padding;

  ShapeData(Shape shape, int recordCount) {
    this.shape = shape;
    rowCount = Math.max(MIN_ROW_COUNT, recordCount / shape.rowCountDivisor);
    padding = "x".repeat(Math.max(0, shape.valueBytes - JSON_OVERHEAD_BYTES));
  }

  static String getIndexName(int indexNumber) {
    return "by_group_" + indexNumber;
  }

  int getRowCount() {
    return rowCount;
  }

  boolean hasJsonValues() {
    return shape.valueBytes > 0;
  }

  boolean hasTextKeys() {
    return shape != Shape.BINARY_KEYS;
  }

  int getGroup(int id) {
    return id % getGroupCount();
  }

  int getGroupSize(int group) {
    return Math.ceilDiv(rowCount - group, getGroupCount());
  }

  String getTextKey(int id) {
    return (shape == Shape.LONG_KEYS ? "p".repeat(1000) : "") + HexFormat.of().toHexDigits(id);
  }

  byte[] getRawKey(int id) {
    return hasTextKeys()
        ? ITEMS.toRawKey(getTextKey(id))
        : Keys.concat(
            Keys.fromString(PREFIX),
            ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                .putLong(Mixer.deriveSeed(0, id))
                .putInt(id)
                .array());
  }

  byte[] getValue(int id) {
    return hasJsonValues()
        ? Keys.fromString(
            "{\"id\":"
                + id
                + ",\"group\":"
                + getGroup(id)
                + ",\"counter\":0,\"padding\":\""
                + padding
                + "\"}")
        : new byte[0];
  }

  /** Returns whether {@code value} belongs to row {@code id}, without parsing all of it. */
  boolean isValueOf(int id, byte[] value) {
    if (!hasJsonValues()) {
      return value.length == 0;
    }
    int storedId = 0;
    for (int offset = "{\"id\":".length(); value[offset] != ','; offset++) {
      storedId = 10 * storedId + value[offset] - '0';
    }
    return storedId == id;
  }

  void writeRows(Client client) {
    try (BulkWriter writer = client.openBulkWriter()) {
      for (int id = 0; id < rowCount; id++) {
        writer.put(getRawKey(id), getValue(id));
      }
    }
  }

  void deleteRows(Client client) {
    try (BulkWriter writer = client.openBulkWriter()) {
      for (int id = 0; id < rowCount; id++) {
        writer.delete(getRawKey(id));
      }
    }
  }

  void writeAndDeleteNeighbors(Client client) {
    try (BulkWriter writer = client.openBulkWriter()) {
      forEachNeighbor((id, key) -> writer.put(key, getValue(id)));
      forEachNeighbor((_, key) -> writer.delete(key));
    }
  }

  void buildIndexes(Client client) {
    for (int indexNumber = 0; indexNumber < shape.indexCount; indexNumber++) {
      client.createIndex(
          IndexSpec.of(
              getIndexName(indexNumber), PREFIX, IndexField.ofJson("/group", FieldType.INTEGER)));
      client.waitForIndex(getIndexName(indexNumber), Duration.ofHours(1));
    }
  }

  private void forEachNeighbor(BiConsumer<Integer, byte[]> action) {
    for (int id = 0; id < rowCount; id++) {
      for (int suffix = 0; suffix < DELETED_ROWS_PER_ROW; suffix++) {
        action.accept(id, Keys.concat(getRawKey(id), new byte[] {(byte) suffix}));
      }
    }
  }

  private int getGroupCount() {
    return Math.ceilDiv(rowCount, shape.membersPerEntry);
  }
}

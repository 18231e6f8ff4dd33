package io.revmirror.bench.reads;

import io.revmirror.engine.model.Keys;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/**
 * The JDK's concurrent collections at their best: reads return the stored array without a copy, and
 * the index refers to values directly. There are no snapshots and no staleness checks.
 */
final class MapTarget implements ReadTarget {
  private final Map<ByteKey, byte[]> valuesByKey;
  private final NavigableMap<byte[], byte[]> valuesByOwnerAndKey =
      new ConcurrentSkipListMap<>(Keys.ORDER);
  private final boolean hasIndex;

  MapTarget(DeviceRows rows, boolean hasIndex) {
    this.hasIndex = hasIndex;
    valuesByKey = new ConcurrentHashMap<>(rows.getRowCount());
    IntStream.range(0, rows.getRowCount()).parallel().forEach(row -> addRow(rows, row));
  }

  @Override
  public void addOperations(Operations operations) {
    if (hasIndex) {
      operations.addLookup(this::findValues, value -> value);
    } else {
      operations.addPointReads(key -> valuesByKey.get(new ByteKey(key)));
    }
  }

  private void addRow(DeviceRows rows, int row) {
    byte[] key = rows.createKey(row);
    byte[] value = rows.createValue(row);
    valuesByKey.put(new ByteKey(key), value);
    if (hasIndex) {
      byte[] owner = Keys.fromString(rows.getOwnerName(rows.getOwner(row)));
      valuesByOwnerAndKey.put(Keys.concat(owner, key), value);
    }
  }

  private Iterable<byte[]> findValues(String ownerName) {
    byte[] owner = Keys.fromString(ownerName);
    return valuesByOwnerAndKey
        .subMap(owner, Objects.requireNonNull(Keys.getPrefixEnd(owner)))
        .values();
  }
}

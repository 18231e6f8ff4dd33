package io.revmirror.bench.reads;

import io.revmirror.bench.data.Dataset;
import io.revmirror.bench.data.Mixer;
import io.revmirror.bench.data.RecordType;
import io.revmirror.bench.data.TableLayout;
import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Generates the device table of a seed and a {@link Shape}. Rows and owners are numbered from 0.
 */
final class DeviceRows {
  static final RecordType TYPE = RecordType.DEVICE;

  private static final long FLEET_ROW_BYTES = 150;
  private static final int HUGE_ENTRY_SIZE = 1_000_000;
  private static final int MANY_INDEX_COUNT = 16;
  private static final byte[] KEY_PREFIX = Keys.fromString(TYPE.getKeyPrefix());
  private static final byte[] LONG_KEY_PREFIX = Keys.fromString(TYPE.getKeyPrefix().repeat(24));

  private final Shape shape;
  private final long seed;
  private final int paddedValueBytes;
  private final int rowCount;
  private final TableLayout layout;

  DeviceRows(Shape shape, int recordCount, long seed) {
    this.shape = shape;
    this.seed = seed;
    paddedValueBytes =
        switch (shape) {
          case LARGE_VALUES -> 4096;
          case MAX_VALUES -> Limits.MAX_VALUE_BYTES;
          default -> 0;
        };
    long rowBytes = Math.max(FLEET_ROW_BYTES, paddedValueBytes);
    rowCount = (int) Math.ceilDiv(recordCount * FLEET_ROW_BYTES, rowBytes);
    // Devices are two fifths of a data set.
    layout = new Dataset(seed, Math.multiplyExact(Math.ceilDiv(recordCount, 2), 5)).getTable(TYPE);
  }

  int getRowCount() {
    return rowCount;
  }

  long getSeed() {
    return seed;
  }

  boolean hasJsonValues() {
    return shape != Shape.EMPTY_VALUES;
  }

  boolean hasTextKeys() {
    return shape != Shape.BINARY_KEYS;
  }

  byte[] createKey(int row) {
    return switch (shape) {
      case LONG_KEYS -> Keys.concat(LONG_KEY_PREFIX, layout.createKey(getRowId(row)));
      case ASCENDING_KEYS -> Keys.fromString(TYPE.getKeyPrefix() + (1_000_000_000L + row));
      case BINARY_KEYS -> {
        byte[] suffix = new byte[16];
        new SplittableRandom(Mixer.deriveSeed(seed + 1, row)).nextBytes(suffix);
        yield Keys.concat(KEY_PREFIX, suffix);
      }
      default -> layout.createKey(getRowId(row));
    };
  }

  byte[] createValue(int row) {
    if (!hasJsonValues()) {
      return new byte[0];
    }
    byte[] json = layout.createValue(getOwner(row), Mixer.deriveSeed(seed, row));
    byte[] value = Arrays.copyOf(json, Math.max(json.length, paddedValueBytes));
    Arrays.fill(value, json.length, value.length, (byte) ' ');
    return value;
  }

  /** Returns a number below {@link #getRowCount}. */
  int getOwner(int row) {
    return switch (shape) {
      case UNIQUE_ENTRIES -> row;
      case HUGE_ENTRIES -> row % Math.ceilDiv(rowCount, HUGE_ENTRY_SIZE);
      case LARGE_VALUES, MAX_VALUES -> row % Math.ceilDiv(rowCount, 20);
      default -> layout.getInitialEntryId(getRowId(row));
    };
  }

  String getOwnerName(int owner) {
    return layout.getEntryName(owner);
  }

  /** Returns the indexes by owner. Lookups use the first. */
  List<IndexSpec> createIndexSpecs() {
    int indexCount =
        switch (shape) {
          case EMPTY_VALUES -> 0;
          case MANY_INDEXES -> MANY_INDEX_COUNT;
          default -> 1;
        };
    IndexField field = IndexField.ofJson("/" + TYPE.getIndexedField());
    return IntStream.range(0, indexCount)
        .mapToObj(number -> TYPE.getIndexName() + (number == 0 ? "" : number))
        .map(name -> IndexSpec.of(name, TYPE.getKeyPrefix(), field))
        .toList();
  }

  private int getRowId(int row) {
    return layout.getFirstRowId() + 2 * row;
  }
}

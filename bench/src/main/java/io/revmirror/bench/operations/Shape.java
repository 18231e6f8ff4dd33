package io.revmirror.bench.operations;

import io.revmirror.engine.model.Limits;

/** A kind of data set. Each differs from {@link #ASCENDING_KEYS} in one respect. */
enum Shape {
  /** Short text keys written in order, 150-byte values, one index with 10 members an entry. */
  ASCENDING_KEYS(1, 150, 1, 10),
  /** Keys that share their first 1,000 bytes. */
  LONG_KEYS(10, 150, 1, 10),
  /** Random binary keys. */
  BINARY_KEYS(1, 150, 1, 10),
  EMPTY_VALUES(1, 0, 0, 10),
  LARGEST_VALUES(5000, Limits.MAX_VALUE_BYTES, 1, 10),
  SINGLE_MEMBER_ENTRIES(1, 150, 1, 1),
  /** All rows in one index entry. */
  SINGLE_ENTRY(1, 150, 1, Integer.MAX_VALUE),
  MANY_INDEXES(10, 150, 32, 10),
  /** Nine rows were written and deleted next to each remaining one. */
  MOSTLY_DELETED(10, 150, 1, 10);

  /** Divides the row count of a shape with costly rows, so that all shapes have a similar size. */
  final int rowCountDivisor;

  final int valueBytes;
  final int indexCount;
  final int membersPerEntry;

  Shape(int rowCountDivisor, int valueBytes, int indexCount, int membersPerEntry) {
    this.rowCountDivisor = rowCountDivisor;
    this.valueBytes = valueBytes;
    this.indexCount = indexCount;
    this.membersPerEntry = membersPerEntry;
  }
}

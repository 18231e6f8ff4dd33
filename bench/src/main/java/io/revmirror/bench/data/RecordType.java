package io.revmirror.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** The three tables of the data set. Each has one index, on one JSON field. */
public enum RecordType {
  DEVICE("devices", "owner", "org", 20, 0.01),
  ROUTE("routes", "region", "reg", 100, 0.01),
  PERMISSION("permissions", "subject", "usr", 5, 0.0001);

  static final int ENTRY_DIGITS = 8;

  private final String keyPrefix;
  private final String indexedField;
  private final String indexName;
  final String entryNamePrefix;
  final int meanEntrySize;
  final double largestEntryShare;

  RecordType(
      String tableName,
      String indexedField,
      String entryNamePrefix,
      int meanEntrySize,
      double largestEntryShare) {
    this.keyPrefix = tableName + "/";
    this.indexedField = indexedField;
    this.indexName = tableName + "_by_" + indexedField;
    this.entryNamePrefix = entryNamePrefix + "-";
    this.meanEntrySize = meanEntrySize;
    this.largestEntryShare = largestEntryShare;
  }

  public String getKeyPrefix() {
    return keyPrefix;
  }

  public String getIndexedField() {
    return indexedField;
  }

  public String getIndexName() {
    return indexName;
  }

  /** Returns the text of the indexed field, which is the first member of every generated value. */
  public String parseEntryName(byte[] value) {
    int offset = "{\"\":\"".length() + indexedField.length();
    return new String(value, offset, entryNamePrefix.length() + ENTRY_DIGITS, US_ASCII);
  }
}

package io.revmirror.engine.compress;

import org.jspecify.annotations.Nullable;

/** Codes values with their groups' current tables, and reports to the groups. For one thread. */
public final class ValueEncoder {
  private static final int NOT_CODED = -1;

  static final int MIN_VALUE_BYTES = SymbolTable.ENTRY_BYTES;

  /** Decoding is several times slower than copying, which a read of a larger value would notice. */
  static final int MAX_VALUE_BYTES = 16 << 10;

  /** A value is coded only if that saves this fraction of it. */
  private static final int MIN_SAVING_DIVISOR = 8;

  private static final int OUTPUT_PADDING_BYTES =
      CodedValue.HEADER_BYTES + SymbolEncoder.MAX_EXPANSION_BYTES + SymbolTable.ENTRY_BYTES;

  private final TableLearner learner;

  // For each group, the values since its last report.
  private final int[] valueBytes = new int[TableLearner.GROUP_COUNT];
  private final int[] storedBytes = new int[TableLearner.GROUP_COUNT];
  private final KeyGroup.@Nullable CurrentTable[] usedTables =
      new KeyGroup.CurrentTable[TableLearner.GROUP_COUNT];

  private final CodedValue result = new CodedValue();
  private byte[] input = new byte[0];
  private byte[] output = new byte[0];

  public ValueEncoder(TableLearner learner) {
    this.learner = learner;
  }

  /** Returns the coded value, valid until the next call, or null to store the value as it is. */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable CodedValue encodeValue(
      byte[] buffer, int keyOffset, int keyLength, int offset, int length) {
    int unitBytes = learner.getSampleBytes();
    if (unitBytes == 0 || length < MIN_VALUE_BYTES || length > MAX_VALUE_BYTES) {
      return null;
    }
    int groupIndex = TableLearner.getGroupIndex(buffer, keyOffset, keyLength);
    KeyGroup group = learner.getGroup(groupIndex);
    if (group.isSampling()) {
      group.offerValue(buffer, offset, length);
    }
    KeyGroup.CurrentTable table = group.getCurrentTable();
    if (table != usedTables[groupIndex]) {
      usedTables[groupIndex] = table;
      resetCounts(groupIndex);
    }
    int codedLength = table == null ? NOT_CODED : encodeWithTable(table, buffer, offset, length);
    storedBytes[groupIndex] += codedLength == NOT_CODED ? length : codedLength;
    valueBytes[groupIndex] += length;
    if (valueBytes[groupIndex] >= unitBytes) {
      group.recordUnit((double) storedBytes[groupIndex] / valueBytes[groupIndex]);
      resetCounts(groupIndex);
    }
    return codedLength == NOT_CODED ? null : result.setSlice(output, 0, codedLength);
  }

  /** Returns the bytes that would be stored for each byte of {@code sample}. */
  static double measureRatio(SymbolEncoder encoder, ValueSample sample) {
    byte[] target = new byte[MAX_VALUE_BYTES + OUTPUT_PADDING_BYTES];
    double totalBytes = 0;
    for (int index = 0; index < sample.getValueCount(); index++) {
      int start = sample.getStart(index);
      int end = sample.getStart(index + 1);
      int codedLength = encodeIfShorter(encoder, sample.getBytes(), start, end, target);
      totalBytes += codedLength == NOT_CODED ? end - start : codedLength;
    }
    return totalBytes / sample.getTotalBytes();
  }

  private void resetCounts(int groupIndex) {
    storedBytes[groupIndex] = 0;
    valueBytes[groupIndex] = 0;
  }

  private int encodeWithTable(KeyGroup.CurrentTable table, byte[] buffer, int offset, int length) {
    if (output.length < length + OUTPUT_PADDING_BYTES) {
      output = new byte[2 * length + OUTPUT_PADDING_BYTES];
      input = new byte[output.length];
    }
    System.arraycopy(buffer, offset, input, 0, length);
    CodedValue.putHeader(output, table.id(), length);
    return encodeIfShorter(table.encoder(), input, 0, length, output);
  }

  private static int encodeIfShorter(
      SymbolEncoder encoder, byte[] source, int start, int end, byte[] target) {
    int codeBytes = encoder.encodeValue(source, start, end, target, CodedValue.HEADER_BYTES);
    int maxBytes = (end - start) - (end - start) / MIN_SAVING_DIVISOR - CodedValue.HEADER_BYTES;
    return codeBytes == SymbolEncoder.INCOMPRESSIBLE || codeBytes > maxBytes
        ? NOT_CODED
        : CodedValue.HEADER_BYTES + codeBytes;
  }
}

package io.revmirror.engine.extract;

import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;

/** Combines encoded field values into index keys, within the limits of one row. */
final class KeyProduct {
  private KeyProduct() {}

  /**
   * Returns the Cartesian product of sorted, non-empty lists, which is sorted too. Its size is
   * checked and reported to {@code listener} before any key is built.
   */
  static List<byte[]> multiplyFields(
      List<List<byte[]>> valuesByField, int rowKeyLength, ProductListener listener) {
    double keyCount = 1;
    double meanMemberBytes = rowKeyLength;
    for (List<byte[]> values : valuesByField) {
      keyCount *= values.size();
      meanMemberBytes += (double) sumMemberBytes(values, 0) / values.size();
    }
    long memberBytes = Math.round(keyCount * meanMemberBytes);
    checkMemberBytes(memberBytes, Limits.MAX_COMMIT_BYTES);
    if (keyCount > 1 && valuesByField.size() > 1) {
      listener.onProduct((long) keyCount, memberBytes);
    }
    List<byte[]> indexKeys = valuesByField.getFirst();
    for (int fieldIndex = 1; fieldIndex < valuesByField.size(); fieldIndex++) {
      List<byte[]> values = valuesByField.get(fieldIndex);
      List<byte[]> extended = new ArrayList<>(indexKeys.size() * values.size());
      for (byte[] prefix : indexKeys) {
        for (byte[] value : values) {
          extended.add(Keys.concat(prefix, value));
        }
      }
      indexKeys = extended;
    }
    return indexKeys;
  }

  static List<byte[]> sortDistinct(List<byte[]> values) {
    if (values.size() <= 1) {
      return values;
    }
    TreeSet<byte[]> distinct = new TreeSet<>(Keys.ORDER);
    distinct.addAll(values);
    return List.copyOf(distinct);
  }

  static long sumMemberBytes(List<byte[]> indexKeys, int rowKeyLength) {
    long byteCount = 0;
    for (byte[] indexKey : indexKeys) {
      byteCount += indexKey.length + rowKeyLength;
    }
    return byteCount;
  }

  static void checkMemberBytes(long byteCount, int maxByteCount) {
    if (byteCount > maxByteCount) {
      throw new InvalidValueException("its index entries exceed " + maxByteCount + " bytes");
    }
  }
}

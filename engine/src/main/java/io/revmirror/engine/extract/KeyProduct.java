package io.revmirror.engine.extract;

import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.NullEncoding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The index keys that concatenate one encoding from each of {@code factors}, which are sorted,
 * distinct and not empty. The keys are sorted and distinct too.
 *
 * @param terminatorLength the number of zero bytes that end each key
 */
record KeyProduct(List<List<byte[]>> factors, int terminatorLength) {
  private static final int NULL_TERMINATOR_LENGTH = NullEncoding.terminateKey(new byte[0]).length;

  /** Returns the product in which each field without a value is null. The first must have one. */
  static KeyProduct fromFields(IndexSpec spec, List<List<byte[]>> valuesByField) {
    if (!hasEmptyList(valuesByField)) {
      return new KeyProduct(valuesByField, 0);
    }
    List<List<byte[]>> factors = new ArrayList<>(valuesByField);
    for (int fieldIndex = 1; fieldIndex < factors.size(); fieldIndex++) {
      if (factors.get(fieldIndex).isEmpty()) {
        factors.set(fieldIndex, List.of(NullEncoding.encodeNull(spec, fieldIndex)));
      }
    }
    return new KeyProduct(factors, NULL_TERMINATOR_LENGTH);
  }

  /**
   * Returns the size of the members without building a key.
   *
   * @throws InvalidValueException if they exceed {@link Limits#MAX_COMMIT_BYTES} without their
   *     terminators
   */
  MemberSize computeSize(int rowKeyLength) {
    double keyCount = 1;
    double meanMemberBytes = rowKeyLength;
    for (List<byte[]> values : factors) {
      keyCount *= values.size();
      meanMemberBytes += (double) sumMemberBytes(values, 0) / values.size();
    }
    long memberBytes = Math.round(keyCount * meanMemberBytes);
    checkMemberBytes(memberBytes);
    return new MemberSize((long) keyCount, memberBytes + ((long) keyCount) * terminatorLength);
  }

  /** Returns the first key that exceeds {@link Limits#MAX_INDEX_KEY_BYTES}, or null. */
  byte @Nullable [] findOversizedKey() {
    long excessBytes = (long) terminatorLength - Limits.MAX_INDEX_KEY_BYTES;
    for (List<byte[]> values : factors) {
      excessBytes += getMaxLength(values);
    }
    if (excessBytes <= 0) {
      return null;
    }
    // Invariant: the longest key that starts with prefix exceeds the limit by excessBytes.
    byte[] prefix = new byte[0];
    for (List<byte[]> values : factors) {
      long lengthLimit = getMaxLength(values) - excessBytes;
      byte[] first =
          values.stream().filter(value -> value.length > lengthLimit).findFirst().orElseThrow();
      excessBytes = first.length - lengthLimit;
      prefix = Keys.concat(prefix, first);
    }
    return Arrays.copyOf(prefix, prefix.length + terminatorLength);
  }

  List<byte[]> buildKeys() {
    if (factors.size() == 1) {
      return factors.getFirst();
    }
    List<byte[]> indexKeys = new ArrayList<>(1);
    appendKeys(new byte[factors.size()][], 0, terminatorLength, indexKeys);
    return indexKeys;
  }

  /** Appends the keys that start with the {@code encodings} below {@code factorIndex}. */
  private void appendKeys(
      byte[][] encodings, int factorIndex, int keyLength, List<byte[]> indexKeys) {
    if (factorIndex < factors.size()) {
      for (byte[] value : factors.get(factorIndex)) {
        encodings[factorIndex] = value;
        appendKeys(encodings, factorIndex + 1, keyLength + value.length, indexKeys);
      }
      return;
    }
    byte[] indexKey = new byte[keyLength];
    int offset = 0;
    for (byte[] encoding : encodings) {
      System.arraycopy(encoding, 0, indexKey, offset, encoding.length);
      offset += encoding.length;
    }
    indexKeys.add(indexKey);
  }

  static boolean hasEmptyList(List<List<byte[]>> valuesByField) {
    for (List<byte[]> values : valuesByField) {
      if (values.isEmpty()) {
        return true;
      }
    }
    return false;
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

  static void checkMemberBytes(long byteCount) {
    if (byteCount > Limits.MAX_COMMIT_BYTES) {
      throw new InvalidValueException(
          "its index entries exceed " + Limits.MAX_COMMIT_BYTES + " bytes");
    }
  }

  private static int getMaxLength(List<byte[]> values) {
    int maxLength = 0;
    for (byte[] value : values) {
      maxLength = Math.max(maxLength, value.length);
    }
    return maxLength;
  }
}

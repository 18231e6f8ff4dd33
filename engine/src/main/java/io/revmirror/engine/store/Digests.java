package io.revmirror.engine.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.engine.row.RowSlice;

/**
 * The terms of a replica's digest, which is their sum modulo 2^64 over all rows and index entries.
 * Snapshots store the digest, so these functions are part of the snapshot format.
 */
final class Digests {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private Digests() {}

  static long hashBytes(byte[] buffer, int offset, int length) {
    return HASHER.hashBytesToLong(buffer, offset, length);
  }

  static long hashBytes(byte[] bytes) {
    return hashBytes(bytes, 0, bytes.length);
  }

  static long hashKey(RowSlice row) {
    return hashBytes(row.buffer(), row.keyOffset(), row.keyLength());
  }

  static long computeRowTerm(long keyHash, RowSlice row) {
    long valueHash = hashBytes(row.buffer(), row.valueOffset(), row.valueLength());
    return computeRowTerm(
        keyHash, valueHash, row.createRevision(), row.modRevision(), row.version());
  }

  static long computeRowTerm(StoredRow row) {
    long keyHash = hashBytes(row.key());
    return computeRowTerm(
        keyHash, hashBytes(row.value()), row.createRevision(), row.modRevision(), row.version());
  }

  private static long computeRowTerm(
      long keyHash, long valueHash, long createRevision, long modRevision, long version) {
    return HASHER.hashLongLongLongToLong(
        keyHash, valueHash, HASHER.hashLongLongLongToLong(createRevision, modRevision, version));
  }

  static long computeMemberTerm(int indexId, long indexKeyHash, long keyHash) {
    return HASHER.hashLongLongLongToLong(indexId, indexKeyHash, keyHash);
  }
}

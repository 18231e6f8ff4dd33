package io.revmirror.etcd.kv;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.zip.CRC32C;

/**
 * The last calls of the lock service that this node has executed as the leader. Thread-safe.
 *
 * <p>{@code Unlock} names only a key, which all acquisitions of a lock with one lease share. These
 * times show whether a delayed one may belong to an earlier acquisition. A key is stored as a hash,
 * so a collision can only refuse such a call needlessly.
 */
final class RecentLockCalls {
  private static final int MAX_KEY_COUNT = 32_768;

  /**
   * {@code reacquisitionNanos} is the arrival of a {@code Lock} step that followed another step.
   */
  private record Calls(boolean isReacquired, long reacquisitionNanos) {
    static final Calls FIRST = new Calls(false, 0);
  }

  private final SequencedMap<Long, Calls> callsByKeyHash = new LinkedHashMap<>();

  synchronized void recordLock(ByteString key, long nowNanos) {
    long keyHash = hashKey(key);
    storeCalls(
        keyHash, callsByKeyHash.containsKey(keyHash) ? new Calls(true, nowNanos) : Calls.FIRST);
  }

  /** The {@code Lock} call that this one ends may have reached another leader. */
  synchronized void recordUnlock(ByteString key) {
    long keyHash = hashKey(key);
    storeCalls(keyHash, callsByKeyHash.getOrDefault(keyHash, Calls.FIRST));
  }

  synchronized boolean isReacquiredAfter(ByteString key, long timeNanos) {
    Calls calls = callsByKeyHash.getOrDefault(hashKey(key), Calls.FIRST);
    return calls.isReacquired() && calls.reacquisitionNanos() - timeNanos > 0;
  }

  private void storeCalls(long keyHash, Calls calls) {
    callsByKeyHash.putLast(keyHash, calls);
    if (callsByKeyHash.size() > MAX_KEY_COUNT) {
      callsByKeyHash.pollFirstEntry();
    }
  }

  private static long hashKey(ByteString key) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.asReadOnlyByteBuffer());
    return (checksum.getValue() << Integer.SIZE) | Integer.toUnsignedLong(key.hashCode());
  }
}

package io.revmirror.client.internal.transaction;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.KeyRange;
import java.util.ArrayList;
import java.util.List;

/** What a {@link ReadSet} needs to know about the entries of one scan, in constant space. */
final class ScanSummary {
  private final boolean reverse;
  private final long limit;
  private final List<byte[]> firstStoredKeys = new ArrayList<>();

  /** A copy, since the visitor may modify the arrays that it receives. */
  private final ByteWriter lastPosition = new ByteWriter(64);

  private KeyRange consumedRange;
  private long entryCount;

  ScanSummary(KeyRange range, boolean reverse, long limit) {
    this.consumedRange = range;
    this.reverse = reverse;
    this.limit = limit;
  }

  /** Adds the next entry. A {@code modRevision} of 0 marks a row that the attempt has written. */
  void addEntry(byte[] indexKey, byte[] key, long modRevision) {
    if (++entryCount <= ReadSet.MAX_LISTED_ROW_COUNT && modRevision != 0) {
      firstStoredKeys.add(key.clone());
    }
    lastPosition.truncateTo(0);
    lastPosition.writeRaw(indexKey).writeRaw(key);
    if (entryCount == limit) {
      endAtLastEntry();
    }
  }

  /** Records that nothing after the last added entry has affected the scan. */
  void endAtLastEntry() {
    consumedRange = consumedRange.getConsumedRange(lastPosition.toByteArray(), reverse);
  }

  /** Returns the whole range, unless the scan has reached its limit or its visitor has thrown. */
  KeyRange getConsumedRange() {
    return consumedRange;
  }

  long getEntryCount() {
    return entryCount;
  }

  /** Returns the unwritten rows among the first {@link ReadSet#MAX_LISTED_ROW_COUNT} entries. */
  List<byte[]> getFirstStoredKeys() {
    return firstStoredKeys;
  }
}

package io.revmirror.client.internal.transaction;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.List;

/** What a {@link ReadSet} needs to know about the entries of one scan, in constant space. */
final class ScanSummary {
  private final boolean reverse;
  private final long limit;
  private final List<byte[]> firstStoredKeys = new ArrayList<>();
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
    if (entryCount == limit) {
      consumedRange = consumedRange.getConsumedRange(Keys.concat(indexKey, key), reverse);
    }
  }

  /** Returns the whole range unless the limit was reached. */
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

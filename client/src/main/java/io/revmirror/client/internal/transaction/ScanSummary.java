package io.revmirror.client.internal.transaction;

import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import java.util.ArrayList;
import java.util.List;

/** What a {@link ReadSet} needs to know about the members of one scan, in constant space. */
final class ScanSummary {
  private final boolean reverse;
  private final long limit;
  private final List<byte[]> firstStoredKeys = new ArrayList<>();
  private KeyRange consumedRange;
  private long memberCount;

  ScanSummary(KeyRange range, boolean reverse, long limit) {
    this.consumedRange = range;
    this.reverse = reverse;
    this.limit = limit;
  }

  /** Adds the next member. A {@code modRevision} of 0 marks a row that the attempt has written. */
  void addMember(byte[] indexKey, byte[] key, long modRevision) {
    if (++memberCount <= ReadSet.MAX_LISTED_ROW_COUNT && modRevision != 0) {
      firstStoredKeys.add(key.clone());
    }
    if (memberCount == limit) {
      consumedRange = consumedRange.getConsumedRange(Keys.concat(indexKey, key), reverse);
    }
  }

  /** Returns the whole range unless the limit was reached. */
  KeyRange getConsumedRange() {
    return consumedRange;
  }

  long getMemberCount() {
    return memberCount;
  }

  /** Returns the unwritten rows among the first {@link ReadSet#MAX_LISTED_ROW_COUNT} members. */
  List<byte[]> getFirstStoredKeys() {
    return firstStoredKeys;
  }
}

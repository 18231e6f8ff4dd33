package io.revmirror.server.validation;

import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.index.MemberChange;

/**
 * Loads the objects of a commit into the core loop's cache. Another core has just written them, so
 * validation would wait for each cache line in turn. Loads with no work between them overlap. See
 * journal/commit-cost.md.
 */
public final class CommitPrefetcher {
  private static final int CACHE_LINE_BYTES = 64;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long checksum;

  public void prefetchCommit(CommitRequest request, ChangeSet changes) {
    long sum = request.transactionId().sequence() + request.timing().bodyMicros();
    for (RowChange change : changes.rowChanges()) {
      StoredRow row = change.row();
      sum += loadBytes(change.key()) + (row == null ? 0 : loadBytes(row.value()));
    }
    for (MemberUpdates.Update update : changes.memberUpdates().getUpdates()) {
      sum += loadBytes(update.position());
    }
    for (ReadRange read : request.readRanges()) {
      sum += loadBytes(read.range().from());
    }
    for (byte[] key : request.readKeys()) {
      sum += loadBytes(key);
    }
    for (MemberChange change : changes.memberChanges()) {
      sum += loadBytes(change.indexKey());
    }
    checksum = sum;
  }

  private static int loadBytes(byte[] bytes) {
    int lastIndex = bytes.length - 1;
    return lastIndex < 0 ? 0 : bytes[Math.min(CACHE_LINE_BYTES, lastIndex)] + bytes[lastIndex];
  }
}

package io.revmirror.server.warmup;

import io.revmirror.engine.model.IndexField;
import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.TransactionId;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.commit.Admission;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Conflict;
import io.revmirror.protocol.commit.Guard;
import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.protocol.commit.ResolveRequest;
import io.revmirror.protocol.commit.RetryTiming;
import io.revmirror.protocol.commit.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The requests of one session: an index, then typical transactions, and a few resolutions and bulk
 * commits.
 */
final class SyntheticRequests {
  private static final int INDEX_ID = 1;
  private static final int ROW_COUNT = 61;
  private static final int OWNER_COUNT = 7;
  private static final int BULK_COMMIT_INTERVAL = 251;
  private static final int BULK_ROW_COUNT = 150;
  private static final int BULK_KEY_COUNT = 600;
  private static final String BULK_NOTE = "x".repeat(100);
  private static final long TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final RetryTiming TIMING = new RetryTiming(50, 3000, 4000, true);

  private final long sessionId;
  private final LongSupplier nanoClock;
  private long sequence;

  SyntheticRequests(long sessionId, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.sessionId = sessionId;
  }

  CommitRequest createIndexRequest() {
    IndexSpec spec = IndexSpec.of("by_owner", "rows/", IndexField.ofJson("/owner"));
    return createCommit(
        0,
        Conflict.NO_GRANT,
        List.of(),
        List.of(),
        List.of(),
        List.of(new Write.CreateIndex(spec)));
  }

  /** Some transactions read the whole index, and so conflict with concurrent ones. */
  Message createNextRequest(long readRevision) {
    if (sequence % BULK_COMMIT_INTERVAL == 1) {
      return createBulkCommit(readRevision);
    }
    if (sequence % 9 == 0) {
      return new ResolveRequest(new TransactionId(sessionId, ++sequence));
    }
    return createTransaction(readRevision, Conflict.NO_GRANT);
  }

  CommitRequest createTransaction(long readRevision, long grantToken) {
    KeyRange range = sequence % 11 == 0 ? KeyRange.ALL : KeyRange.ofPrefix(createKey(0));
    String value = "{\"year\":2024,\"tags\":[\"a\"],\"owner\":\"o" + sequence % OWNER_COUNT + "\"}";
    return createCommit(
        readRevision,
        grantToken,
        List.of(createKey(0), createKey(20)),
        List.of(new ReadRange(INDEX_ID, range)),
        sequence % 7 == 0
            ? List.of(new Guard.IndexCountAtMost(INDEX_ID, range, ROW_COUNT + BULK_KEY_COUNT))
            : List.of(),
        List.of(
            new Write.Put(createKey(0), Keys.fromString(value)),
            sequence % 2 == 0
                ? new Write.Delete(createKey(40))
                : new Write.Increment(createKey(40), "/year", 1)));
  }

  /** An expensive commit also changes the branches that the transactions around it take. */
  private CommitRequest createBulkCommit(long readRevision) {
    List<byte[]> keys = new ArrayList<>();
    List<Write> writes = new ArrayList<>();
    for (long index = 0; index < BULK_ROW_COUNT; index++) {
      byte[] key = Keys.fromString("rows/bulk-" + (sequence + 37 * index) % BULK_KEY_COUNT);
      String value = "{\"owner\":\"b" + index % OWNER_COUNT + "\",\"note\":\"" + BULK_NOTE + "\"}";
      keys.add(key);
      writes.add(new Write.Put(key, Keys.fromString(value)));
    }
    return createCommit(readRevision, Conflict.NO_GRANT, keys, List.of(), List.of(), writes);
  }

  private byte[] createKey(int offset) {
    return Keys.fromString("rows/" + (sequence + offset) % ROW_COUNT);
  }

  private CommitRequest createCommit(
      long readRevision,
      long grantToken,
      List<byte[]> readKeys,
      List<ReadRange> readRanges,
      List<Guard> guards,
      List<Write> writes) {
    sequence++;
    return new CommitRequest(
        new TransactionId(sessionId, sequence),
        Math.max(0, sequence - 2 * WritePathWarmUp.REQUESTS_PER_ROUND),
        List.of(),
        readRevision,
        readKeys,
        readRanges,
        guards,
        writes,
        grantToken,
        true,
        TIMING,
        "",
        new Admission(nanoClock.getAsLong() + TIMEOUT_NANOS, false, false));
  }
}

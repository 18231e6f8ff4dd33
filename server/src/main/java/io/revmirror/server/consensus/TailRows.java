package io.revmirror.server.consensus;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Limits;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.read.SkippedRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of the tails of {@code ranges}, in the order of their revisions. One thread at a
 * time uses an instance, and a call that throws can be repeated.
 *
 * <p>A pass scans the rows in key order, and selects the keys with the lowest revisions that fit
 * the memory limit. If it had to omit some, another pass follows once the selected rows have left
 * the tail. No row enters a tail, so the calls may use different views.
 */
final class TailRows {
  private static final int MAX_ROWS_PER_STEP = 50_000;
  private static final int MAX_BYTES_PER_STEP = 8 << 20;
  private static final int KEY_OVERHEAD_BYTES = 24;
  private static final int GROUP_OVERHEAD_BYTES = 112;

  /** At least the encoded size of a put and of its lease change, without the keys and the value. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  /** The rows to put in one commit, whose revision must be at least {@code minRevision}. */
  record Commit(long minRevision, List<StoredRow> rows, long sizeBytes) {}

  private record Candidate(long newRevision, byte[] key) {}

  private final List<SkippedRange> ranges;
  private final long maxSelectedBytes;
  private final NavigableMap<Long, List<byte[]>> keysByNewRevision = new TreeMap<>();
  private long selectedBytes;

  /** The pass has omitted the rows from this new revision on. */
  private long firstOmittedRevision = Long.MAX_VALUE;

  /** Where the pass continues. Null after the last row. */
  private byte @Nullable [] nextKey;

  /** The keys of one revision are always selected, even above {@code maxSelectedBytes}. */
  TailRows(List<SkippedRange> ranges, long maxSelectedBytes) {
    this.ranges = ranges;
    this.maxSelectedBytes = maxSelectedBytes;
    nextKey = ranges.stream().anyMatch(SkippedRange::hasRenumberedTail) ? new byte[0] : null;
  }

  /** Returns whether no row is left in a tail. */
  boolean isComplete() {
    return nextKey == null && keysByNewRevision.isEmpty();
  }

  /**
   * Does a bounded amount of work. Returns the commits that must be the next, or none if another
   * step is needed first. It returns them again until {@code rows} shows that they were applied.
   */
  List<Commit> runStep(RowReader rows) {
    if (nextKey != null) {
      scanRows(rows, nextKey);
      return List.of();
    }
    List<Commit> commits = readCommits(rows);
    if (keysByNewRevision.isEmpty() && firstOmittedRevision != Long.MAX_VALUE) {
      firstOmittedRevision = Long.MAX_VALUE;
      nextKey = new byte[0];
    }
    return commits;
  }

  private void scanRows(RowReader rows, byte[] firstKey) {
    var scan =
        new Object() {
          final List<Candidate> candidates = new ArrayList<>();
          int rowCount;
          long keyBytes;
          byte @Nullable [] nextKey;

          boolean visitRow(StoredRow row) {
            if (isInTail(row)) {
              long newRevision =
                  Math.max(
                      SkippedRange.renumberRevision(row.modRevision(), ranges),
                      SkippedRange.renumberRevision(row.createRevision(), ranges));
              candidates.add(new Candidate(newRevision, row.key()));
              keyBytes += row.key().length;
            }
            if (++rowCount == MAX_ROWS_PER_STEP || keyBytes >= MAX_BYTES_PER_STEP) {
              nextKey = Keys.getSuccessor(row.key());
            }
            return nextKey == null;
          }
        };
    rows.scanRows(new KeyRange(firstKey, null), false, MAX_ROWS_PER_STEP, scan::visitRow);
    scan.candidates.forEach(this::selectKey);
    nextKey = scan.nextKey;
  }

  private void selectKey(Candidate candidate) {
    if (candidate.newRevision() >= firstOmittedRevision) {
      return;
    }
    List<byte[]> keys =
        keysByNewRevision.computeIfAbsent(candidate.newRevision(), _ -> new ArrayList<>(1));
    selectedBytes +=
        (keys.isEmpty() ? GROUP_OVERHEAD_BYTES : 0) + KEY_OVERHEAD_BYTES + candidate.key().length;
    keys.add(candidate.key());
    while (selectedBytes > maxSelectedBytes && keysByNewRevision.size() > 1) {
      firstOmittedRevision = keysByNewRevision.lastKey();
      selectedBytes -= measureGroupBytes(keysByNewRevision.pollLastEntry().getValue());
    }
  }

  private List<Commit> readCommits(RowReader rows) {
    List<Commit> commits = new ArrayList<>();
    long keyCount = 0;
    long stepBytes = 0;
    var groups = keysByNewRevision.entrySet().iterator();
    while (groups.hasNext() && keyCount < MAX_ROWS_PER_STEP && stepBytes < MAX_BYTES_PER_STEP) {
      var group = groups.next();
      List<byte[]> keys = group.getValue();
      List<StoredRow> commitRows = new ArrayList<>();
      long commitBytes = 0;
      boolean isSplit = false;
      for (int index = 0; index < keys.size() && !isSplit; index++) {
        StoredRow row = rows.getRow(keys.get(index));
        if (row != null && isInTail(row)) {
          long rowBytes = 2L * row.key().length + row.value().length + ROW_OVERHEAD_BYTES;
          isSplit = !commitRows.isEmpty() && commitBytes + rowBytes > Limits.MAX_COMMIT_BYTES;
          if (!isSplit) {
            commitRows.add(row);
            commitBytes += rowBytes;
          }
        }
      }
      keyCount += keys.size();
      stepBytes += commitBytes;
      if (commitRows.isEmpty()) {
        selectedBytes -= measureGroupBytes(keys);
        groups.remove();
      } else {
        commits.add(new Commit(group.getKey(), commitRows, commitBytes));
      }
      if (isSplit) {
        break; // The remaining rows of this revision precede those of the next.
      }
    }
    return commits;
  }

  private boolean isInTail(StoredRow row) {
    return SkippedRange.requiresRenumbering(row.modRevision(), ranges)
        || SkippedRange.requiresRenumbering(row.createRevision(), ranges);
  }

  private static long measureGroupBytes(List<byte[]> keys) {
    return GROUP_OVERHEAD_BYTES
        + keys.stream().mapToLong(key -> KEY_OVERHEAD_BYTES + key.length).sum();
  }
}

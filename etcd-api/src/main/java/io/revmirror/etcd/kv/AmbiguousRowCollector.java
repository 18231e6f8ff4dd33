package io.revmirror.etcd.kv;

import com.google.protobuf.ByteString;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.Compare;
import io.revmirror.etcd.api.Compare.CompareResult;
import io.revmirror.etcd.api.Compare.CompareTarget;
import io.revmirror.etcd.api.TxnRequest;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.server.validation.AmbiguousRevisionException;
import io.revmirror.server.validation.AmbiguousRevisionException.AmbiguousRow;
import java.util.ArrayList;
import java.util.List;

/** Collects the rows that comparisons would take as unchanged because of an ambiguous revision. */
final class AmbiguousRowCollector {
  /** Within the leader's read limit. The next evaluation finds the remaining rows. */
  private static final int MAX_COLLECTED_BYTES = 1 << 20;

  private final List<SkippedRange> skippedRanges;
  private final List<AmbiguousRow> rows = new ArrayList<>();
  private long collectedBytes;

  AmbiguousRowCollector(List<SkippedRange> skippedRanges) {
    this.skippedRanges = skippedRanges;
  }

  /** Returns a transaction whose only effect on the leader is to renumber {@code rows}. */
  static TxnRequest createRenumberingRequest(List<AmbiguousRow> rows) {
    TxnRequest.Builder request = TxnRequest.newBuilder();
    for (AmbiguousRow row : rows) {
      StoredRow stored = row.stored();
      Compare.Builder compare = Compare.newBuilder().setKey(ByteString.copyFrom(stored.key()));
      request.addCompare(
          row.isCreateRevision()
              ? compare.setTarget(CompareTarget.CREATE).setCreateRevision(stored.createRevision())
              : compare.setTarget(CompareTarget.MOD).setModRevision(stored.modRevision()));
    }
    return request.build();
  }

  /** Returns whether the operand of {@code compare} may come from a lost commit. */
  boolean mayReferToLostCommit(Compare compare) {
    long revision = getSeenRevision(compare);
    return SkippedRange.isAmbiguous(revision, skippedRanges)
        || SkippedRange.isLost(revision, skippedRanges)
        || SkippedRange.isOmitted(revision, skippedRanges);
  }

  /** Returns whether {@code row} is ambiguous for {@code compare}. Throws at the byte limit. */
  boolean collectRow(Compare compare, StoredRow row) {
    boolean isCreateRevision = compare.getTarget() == CompareTarget.CREATE;
    long revision = isCreateRevision ? row.createRevision() : row.modRevision();
    if (!SkippedRange.isAmbiguous(revision, skippedRanges)
        || !mayReferToLostCommit(compare)
        || !isTakenAsUnchanged(compare, revision)) {
      return false;
    }
    rows.add(new AmbiguousRow(row, isCreateRevision));
    collectedBytes += RangeReader.ROW_OVERHEAD_BYTES + row.key().length + row.value().length;
    if (collectedBytes >= MAX_COLLECTED_BYTES) {
      requireNoRows();
    }
    return true;
  }

  /** Throws an {@link AmbiguousRevisionException} if a row was collected. */
  void requireNoRows() {
    if (!rows.isEmpty()) {
      throw new AmbiguousRevisionException(rows);
    }
  }

  private static boolean isTakenAsUnchanged(Compare compare, long revision) {
    boolean isEquality =
        compare.getResult() == CompareResult.EQUAL
            || compare.getResult() == CompareResult.NOT_EQUAL;
    return isEquality ? revision == getSeenRevision(compare) : revision <= getSeenRevision(compare);
  }

  /** Returns the highest revision that {@code compare} takes for an unchanged row, or 0. */
  private static long getSeenRevision(Compare compare) {
    long operand =
        switch (compare.getTarget()) {
          case CREATE -> compare.getCreateRevision();
          case MOD -> compare.getModRevision();
          case VERSION, VALUE, LEASE, UNRECOGNIZED -> 0;
        };
    return (operand > 0 && compare.getResult() == CompareResult.LESS) ? operand - 1 : operand;
  }
}

package io.revmirror.etcd.kv;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.Lease;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.Compare;
import io.revmirror.etcd.call.EtcdErrors;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.protocol.read.SkippedRange;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Evaluates the conditions of a transaction. */
final class Comparisons {
  private static final StoredRow ABSENT_ROW = new StoredRow(new byte[0], new byte[0], 0, 0, 0);

  private Comparisons() {}

  /** Returns whether all {@code compares} hold. */
  static boolean evaluateComparisons(
      List<Compare> compares,
      RowReader rows,
      ToLongFunction<StoredRow> leaseIds,
      List<SkippedRange> skippedRanges) {
    for (Compare compare : compares) {
      if (!evaluateComparison(compare, rows, leaseIds, skippedRanges)) {
        return false;
      }
    }
    return true;
  }

  /** Every row of the range must match. Without a row, the numbers are 0 and no value matches. */
  private static boolean evaluateComparison(
      Compare compare,
      RowReader rows,
      ToLongFunction<StoredRow> leaseIds,
      List<SkippedRange> skippedRanges) {
    Predicate<StoredRow> matcher =
        row -> {
          requireRenumbered(compare, row, skippedRanges);
          return matchesRow(compare, row, leaseIds);
        };
    boolean matchesWithoutRow =
        compare.getTarget() != Compare.CompareTarget.VALUE
            && matchesRow(compare, ABSENT_ROW, _ -> Lease.NO_ID);
    if (compare.getRangeEnd().isEmpty()) {
      StoredRow row = rows.getRow(compare.getKey().toByteArray());
      return row == null ? matchesWithoutRow : matcher.test(row);
    }
    AtomicBoolean matches = new AtomicBoolean(matchesWithoutRow);
    rows.scanRows(
        EtcdMessages.toKeyRange(compare.getKey(), compare.getRangeEnd()),
        false,
        row -> {
          matches.setPlain(matcher.test(row));
          return matches.getPlain();
        });
    return matches.getPlain();
  }

  /**
   * A lost commit may have had the revision of a row of a recovered tail. A read can see such a row
   * until the leader has renumbered it, which it does before it accepts commits.
   */
  private static void requireRenumbered(
      Compare compare, StoredRow row, List<SkippedRange> skippedRanges) {
    long revision =
        switch (compare.getTarget()) {
          case CREATE -> row.createRevision();
          case MOD -> row.modRevision();
          case VERSION, VALUE, LEASE, UNRECOGNIZED -> 0;
        };
    EtcdErrors.requireCondition(
        !SkippedRange.requiresRenumbering(revision, skippedRanges), EtcdErrors.NO_LEADER);
  }

  private static boolean matchesRow(
      Compare compare, StoredRow row, ToLongFunction<StoredRow> leaseIds) {
    int difference =
        switch (compare.getTarget()) {
          case VERSION -> Long.compare(row.version(), compare.getVersion());
          case CREATE -> Long.compare(row.createRevision(), compare.getCreateRevision());
          case MOD -> Long.compare(row.modRevision(), compare.getModRevision());
          case VALUE ->
              ByteString.unsignedLexicographicalComparator()
                  .compare(UnsafeByteOperations.unsafeWrap(row.value()), compare.getValue());
          case LEASE -> Long.compare(leaseIds.applyAsLong(row), compare.getLease());
          case UNRECOGNIZED ->
              throw new IllegalArgumentException("unvalidated target " + compare.getTargetValue());
        };
    return switch (compare.getResult()) {
      case EQUAL -> difference == 0;
      case GREATER -> difference > 0;
      case LESS -> difference < 0;
      case NOT_EQUAL -> difference != 0;
      case UNRECOGNIZED ->
          throw new IllegalArgumentException("unvalidated result " + compare.getResultValue());
    };
  }
}

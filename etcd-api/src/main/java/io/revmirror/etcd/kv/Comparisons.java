package io.revmirror.etcd.kv;

import com.google.protobuf.ByteString;
import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.Compare;
import io.revmirror.etcd.call.EtcdMessages;
import io.revmirror.protocol.read.SkippedRange;
import io.revmirror.server.validation.AmbiguousRevisionException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/** Evaluates the conditions of a transaction. */
final class Comparisons {
  private static final StoredRow ABSENT_ROW = new StoredRow(new byte[0], new byte[0], 0, 0, 0);

  private Comparisons() {}

  /**
   * Returns whether all {@code compares} hold.
   *
   * @throws AmbiguousRevisionException also for those after a failed one, so that a single retry
   *     succeeds
   */
  static boolean evaluateComparisons(
      List<Compare> compares, RowReader rows, List<SkippedRange> skippedRanges) {
    AmbiguousRowCollector collector = new AmbiguousRowCollector(skippedRanges);
    boolean succeeded = true;
    for (Compare compare : compares) {
      if (succeeded || collector.mayReferToLostCommit(compare)) {
        succeeded &= evaluateComparison(compare, rows, collector);
      }
    }
    collector.requireNoRows();
    return succeeded;
  }

  /** Every row of the range must match. Without a row, the numbers are 0 and no value matches. */
  private static boolean evaluateComparison(
      Compare compare, RowReader rows, AmbiguousRowCollector collector) {
    Predicate<StoredRow> matcher =
        row -> collector.collectRow(compare, row) || matchesRow(compare, row);
    boolean matchesWithoutRow =
        compare.getTarget() != Compare.CompareTarget.VALUE && matchesRow(compare, ABSENT_ROW);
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

  private static boolean matchesRow(Compare compare, StoredRow row) {
    int difference =
        switch (compare.getTarget()) {
          case VERSION -> Long.compare(row.version(), compare.getVersion());
          case CREATE -> Long.compare(row.createRevision(), compare.getCreateRevision());
          case MOD -> Long.compare(row.modRevision(), compare.getModRevision());
          case VALUE ->
              ByteString.unsignedLexicographicalComparator()
                  .compare(EtcdMessages.toKeyValue(row).getValue(), compare.getValue());
          case LEASE -> Long.compare(0, compare.getLease());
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

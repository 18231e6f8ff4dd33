package io.revmirror.etcd.kv;

import com.google.protobuf.ByteString;
import io.revmirror.engine.RowReader;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.etcd.api.Compare;
import io.revmirror.etcd.call.EtcdMessages;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Evaluates the conditions of a transaction. */
final class Comparisons {
  private static final StoredRow ABSENT_ROW = new StoredRow(new byte[0], new byte[0], 0, 0, 0);

  private Comparisons() {}

  /** Every row of the range must match. Without a row, the numbers are 0 and no value matches. */
  static boolean evaluateComparison(Compare compare, RowReader rows) {
    StoredRow row =
        compare.getRangeEnd().isEmpty()
            ? rows.getRow(compare.getKey().toByteArray())
            : findDecidingRow(compare, rows);
    return row != null
        ? matchesRow(compare, row)
        : compare.getTarget() != Compare.CompareTarget.VALUE && matchesRow(compare, ABSENT_ROW);
  }

  /** Returns the first row that does not match, or else the last row of the range. */
  private static @Nullable StoredRow findDecidingRow(Compare compare, RowReader rows) {
    AtomicReference<@Nullable StoredRow> lastRow = new AtomicReference<>();
    rows.scanRows(
        EtcdMessages.toKeyRange(compare.getKey(), compare.getRangeEnd()),
        false,
        row -> {
          lastRow.set(row);
          return matchesRow(compare, row);
        });
    return lastRow.get();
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

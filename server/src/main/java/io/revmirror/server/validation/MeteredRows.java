package io.revmirror.server.validation;

import io.revmirror.engine.RowReader;
import io.revmirror.engine.RowVisitor;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.StoredRow;
import org.jspecify.annotations.Nullable;

/** Charges every read of {@code rows} to {@code meter}. */
public record MeteredRows(RowReader rows, CostMeter meter) implements RowReader {
  @Override
  public long getRevision() {
    return rows.getRevision();
  }

  @Override
  public @Nullable StoredRow getRow(byte[] key) {
    StoredRow row = rows.getRow(key);
    meter.chargeRowRead(row);
    return row;
  }

  @Override
  public void scanRows(KeyRange range, boolean reverse, long limit, RowVisitor visitor) {
    meter.chargeTreeSearch();
    rows.scanRows(
        range,
        reverse,
        limit,
        row -> {
          meter.chargeRowRead(row);
          return visitor.visitRow(row);
        });
  }

  @Override
  public long countRows(KeyRange range) {
    meter.chargeTreeSearch();
    return rows.countRows(range);
  }
}

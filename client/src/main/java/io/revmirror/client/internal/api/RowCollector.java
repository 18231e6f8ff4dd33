package io.revmirror.client.internal.api;

import io.revmirror.client.Row;
import io.revmirror.client.internal.codec.CatalogSource;
import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.List;

/** Decodes the members of a scan into a list, and allocates nothing else. */
final class RowCollector<T> implements IndexEntryVisitor {
  private final DefaultTable<T> table;
  private final CatalogSource indexes;
  private final ArrayList<Row<T>> rows = new ArrayList<>(0);

  RowCollector(DefaultTable<T> table, CatalogSource indexes) {
    this.indexes = indexes;
    this.table = table;
  }

  List<Row<T>> getRows() {
    return rows;
  }

  @Override
  public boolean visitsAllMembers() {
    return true;
  }

  @Override
  public void expectMembers(int memberCount) {
    rows.ensureCapacity(memberCount);
  }

  @Override
  public boolean visitEntry(byte[] indexKey, StoredRow row) {
    return rows.add(table.decodeRow(row, indexes));
  }

  @Override
  public boolean visitFields(
      byte[] indexKey,
      byte[] key,
      byte[] value,
      long createRevision,
      long modRevision,
      long version) {
    return rows.add(
        new Row<>(
            table,
            key,
            table.decodeValue(key, value, indexes),
            createRevision,
            modRevision,
            version));
  }
}

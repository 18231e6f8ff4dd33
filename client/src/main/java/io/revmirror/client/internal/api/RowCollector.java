package io.revmirror.client.internal.api;

import io.revmirror.client.Row;
import io.revmirror.client.internal.read.RowSource;
import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.List;

/** Decodes the members of a scan into a list, and allocates nothing else. */
final class RowCollector<T> implements IndexEntryVisitor {
  private final DefaultTable<T> table;
  private final RowSource source;
  private final ArrayList<Row<T>> rows = new ArrayList<>(0);

  RowCollector(DefaultTable<T> table, RowSource source) {
    this.source = source;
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
    return visitFields(
        indexKey, row.key(), row.value(), row.createRevision(), row.modRevision(), row.version());
  }

  @Override
  public boolean visitFields(
      byte[] indexKey,
      byte[] key,
      byte[] value,
      long createRevision,
      long modRevision,
      long version) {
    source.requireOrderedRevisions(createRevision, modRevision);
    return rows.add(
        new Row<>(
            table,
            key,
            table.decodeValue(key, value, source),
            createRevision,
            modRevision,
            version));
  }
}

package io.revmirror.client;

import io.revmirror.client.internal.read.RowSource;
import io.revmirror.engine.IndexMemberVisitor;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The typed reads of every view, snapshot and transaction, over a byte-level {@link RowSource}. */
class DefaultView implements View {
  private final RowSource source;

  DefaultView(RowSource source) {
    this.source = source;
  }

  @Override
  public final long getRevision() {
    return source.getRevision();
  }

  @Override
  public final Optional<byte[]> get(byte[] key) {
    return Optional.ofNullable(source.getValue(key));
  }

  @Override
  public final <T> Optional<T> get(Table<T> table, String key) {
    StoredRow row = source.getRow(table.toRawKey(key));
    return row == null ? Optional.empty() : Optional.of(table.decodeValue(row));
  }

  @Override
  public final Optional<Row<byte[]>> getRow(byte[] key) {
    return Optional.ofNullable(source.getRow(key.clone())).map(Table.RAW::decodeRow);
  }

  @Override
  public final <T> Optional<Row<T>> getRow(Table<T> table, String key) {
    return Optional.ofNullable(source.getRow(table.toRawKey(key))).map(table::decodeRow);
  }

  @Override
  public final <T> List<Row<T>> find(Query<T> query) {
    List<Row<T>> rows = new ArrayList<>();
    forEach(query, rows::add);
    return rows;
  }

  @Override
  public final <T> Page<T> findPage(Query<T> query) {
    PageCollector<T> collector = new PageCollector<>(query);
    scanQuery(query, collector);
    return new Page<>(collector.rows, Optional.ofNullable(collector.nextCursor));
  }

  @Override
  public final <T> void forEach(Query<T> query, Consumer<Row<T>> action) {
    scanQuery(
        query,
        (_, row) -> {
          action.accept(query.table.decodeRow(row));
          return true;
        });
  }

  @Override
  public final long count(Query<?> query) {
    ResolvedQuery resolved = ResolvedQuery.resolveQuery(query, source);
    return Math.min(query.maxRowCount, source.countMembers(resolved.space(), resolved.range()));
  }

  @Override
  public final List<IndexDefinition> listIndexes() {
    return source.getCatalog().definitions();
  }

  private void scanQuery(Query<?> query, IndexMemberVisitor visitor) {
    ResolvedQuery resolved = ResolvedQuery.resolveQuery(query, source);
    source.scanMembers(
        resolved.space(), resolved.range(), query.isReverse, query.maxRowCount, visitor);
  }

  private static final class PageCollector<T> implements IndexMemberVisitor {
    private final Query<T> query;
    private final List<Row<T>> rows = new ArrayList<>();
    private @Nullable Cursor nextCursor;

    PageCollector(Query<T> query) {
      this.query = query;
    }

    @Override
    public boolean visitMember(byte[] indexKey, StoredRow row) {
      rows.add(query.table.decodeRow(row));
      if (rows.size() == query.maxRowCount) {
        nextCursor = new Cursor(Keys.concat(indexKey, row.key()));
      }
      return true;
    }
  }
}

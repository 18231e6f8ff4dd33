package io.revmirror.client.internal.api;

import io.revmirror.client.Cursor;
import io.revmirror.client.KeyPage;
import io.revmirror.client.Page;
import io.revmirror.client.Query;
import io.revmirror.client.Row;
import io.revmirror.client.Table;
import io.revmirror.client.View;
import io.revmirror.client.internal.read.RowSource;
import io.revmirror.engine.IndexEntryVisitor;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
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
    getSource().recordRevisionRead();
    return getSource().getRevision();
  }

  @Override
  public final Optional<byte[]> get(byte[] key) {
    return Optional.ofNullable(getSource().getValue(key));
  }

  @Override
  public final <T> Optional<T> get(Table<T> table, String key) {
    return getValue(table, table.toRawKey(key));
  }

  @Override
  public final Optional<Row<byte[]>> getRow(byte[] key) {
    return Optional.ofNullable(getSource().getRow(key.clone()))
        .map(row -> decodeRow(DefaultTable.from(Table.RAW), row));
  }

  @Override
  public final <T> Optional<Row<T>> getRow(Table<T> table, String key) {
    return Optional.ofNullable(getSource().getRow(table.toRawKey(key)))
        .map(row -> decodeRow(DefaultTable.from(table), row));
  }

  @Override
  public final <T> List<Optional<T>> getAll(Table<T> table, List<String> keys) {
    List<byte[]> rawKeys = new ArrayList<>(keys.size());
    for (String key : keys) {
      rawKeys.add(table.toRawKey(key));
    }
    return getValues(table, rawKeys);
  }

  @Override
  public final List<Optional<byte[]>> getAll(List<byte[]> keys) {
    return getValues(Table.RAW, List.copyOf(keys));
  }

  @Override
  public final void prefetch(byte[]... keys) {
    getSource().prefetchRows(selectBatch(Arrays.asList(keys), 0));
  }

  @Override
  public final <T> List<Row<T>> find(Query<T> query) {
    RowCollector<T> collector = new RowCollector<>(getTable(query), source);
    scanQuery(DefaultQuery.from(query), /* keysOnly= */ false, collector);
    return collector.getRows();
  }

  @Override
  public final <T> Page<T> findPage(Query<T> query) {
    List<Row<T>> rows = new ArrayList<>();
    return new Page<>(
        rows,
        scanPage(
            DefaultQuery.from(query),
            /* keysOnly= */ false,
            row -> rows.add(decodeRow(getTable(query), row))));
  }

  @Override
  public final KeyPage findKeyPage(Query<?> query) {
    List<String> keys = new ArrayList<>();
    return new KeyPage(
        keys,
        scanPage(
            DefaultQuery.from(query),
            /* keysOnly= */ true,
            row -> keys.add(getTable(query).toKey(row.key()))));
  }

  @Override
  public final void forEachRawKey(Query<?> query, Consumer<byte[]> action) {
    scanQuery(
        DefaultQuery.from(query),
        /* keysOnly= */ true,
        (_, row) -> {
          action.accept(row.key());
          return true;
        });
  }

  @Override
  public final <T> void forEach(Query<T> query, Consumer<Row<T>> action) {
    scanQuery(
        DefaultQuery.from(query),
        /* keysOnly= */ false,
        (_, row) -> {
          action.accept(decodeRow(getTable(query), row));
          return true;
        });
  }

  @Override
  public final long count(Query<?> query) {
    ResolvedQuery resolved = ResolvedQuery.resolveQuery(DefaultQuery.from(query), getSource());
    return Math.min(
        DefaultQuery.from(query).maxRowCount,
        getSource().countMembers(resolved.space(), resolved.range()));
  }

  @Override
  public final List<IndexDefinition> listIndexes(Table<?> table) {
    getSource().recordCatalogRead();
    return getSource().listIndexes(table.toRawKey("")).stream()
        .map(IndexDefinition::createCopy)
        .toList();
  }

  @Override
  public final Optional<IndexDefinition> findIndex(String indexName) {
    getSource().recordCatalogRead();
    return Optional.ofNullable(getSource().findIndex(indexName)).map(IndexDefinition::createCopy);
  }

  RowSource getSource() {
    TransactionScope.requireReadable(this);
    return source;
  }

  private <T> Row<T> decodeRow(DefaultTable<T> table, StoredRow row) {
    source.requireOrderedRevisions(row.createRevision(), row.modRevision());
    return table.decodeRow(row, source);
  }

  private <T> Optional<T> getValue(Table<T> table, byte[] rawKey) {
    return decodeValue(table, rawKey, getSource().getValue(rawKey));
  }

  private <T> Optional<T> decodeValue(Table<T> table, byte[] rawKey, byte @Nullable [] bytes) {
    return bytes == null
        ? Optional.empty()
        : Optional.of(DefaultTable.from(table).decodeValue(rawKey, bytes, source));
  }

  private <T> List<Optional<T>> getValues(Table<T> table, List<byte[]> rawKeys) {
    List<Optional<T>> values = new ArrayList<>(rawKeys.size());
    do {
      for (byte[] bytes : getSource().getValues(selectBatch(rawKeys, values.size()))) {
        values.add(decodeValue(table, rawKeys.get(values.size()), bytes));
      }
    } while (values.size() < rawKeys.size());
    return values;
  }

  private static List<byte[]> selectBatch(List<byte[]> keys, int fromIndex) {
    int toIndex = Math.min(keys.size(), fromIndex + RowSource.MAX_PREFETCH_KEY_COUNT);
    return keys.subList(fromIndex, toIndex);
  }

  private static <T> DefaultTable<T> getTable(Query<T> query) {
    return DefaultQuery.from(query).table;
  }

  private Cursor createCursor(DefaultQuery<?> query, byte[] position) {
    return CursorCodec.createCursor(
        source.getClusterId(),
        ResolvedQuery.resolveWithoutCursor(query, source),
        query.isReverse,
        position);
  }

  /** Returns the cursor if the limit of {@code query} was reached. */
  private Optional<Cursor> scanPage(
      DefaultQuery<?> query, boolean keysOnly, Consumer<StoredRow> action) {
    PageVisitor visitor = new PageVisitor(query.maxRowCount, keysOnly, action);
    scanQuery(query, keysOnly, visitor);
    return Optional.ofNullable(visitor.lastPosition).map(position -> createCursor(query, position));
  }

  private void scanQuery(DefaultQuery<?> query, boolean keysOnly, IndexEntryVisitor visitor) {
    ResolvedQuery resolved = ResolvedQuery.resolveQuery(query, getSource());
    getSource()
        .scanMembers(
            resolved.space(),
            resolved.range(),
            query.isReverse,
            query.maxRowCount,
            keysOnly,
            visitor);
  }

  private static final class PageVisitor implements IndexEntryVisitor {
    private final Consumer<StoredRow> action;
    private final boolean keysOnly;
    private long remainingRowCount;

    /** Set only if the page is full. */
    private byte @Nullable [] lastPosition;

    PageVisitor(long maxRowCount, boolean keysOnly, Consumer<StoredRow> action) {
      this.keysOnly = keysOnly;
      this.remainingRowCount = maxRowCount;
      this.action = action;
    }

    @Override
    public boolean readsValues() {
      return !keysOnly;
    }

    @Override
    public boolean visitEntry(byte[] indexKey, StoredRow row) {
      action.accept(row);
      if (--remainingRowCount == 0) {
        lastPosition = Keys.concat(indexKey, row.key());
      }
      return true;
    }
  }
}

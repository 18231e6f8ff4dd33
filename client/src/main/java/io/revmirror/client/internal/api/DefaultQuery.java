package io.revmirror.client.internal.api;

import static java.util.Objects.requireNonNull;

import io.revmirror.client.Cursor;
import io.revmirror.client.Query;
import io.revmirror.engine.model.KeyRange;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link Query}. */
final class DefaultQuery<T> extends Query<T> {
  private static final long NO_LIMIT = Long.MAX_VALUE;

  /** What a query selects before its bounds apply. */
  sealed interface Selector {}

  record KeySelector(KeyRange range) implements Selector {}

  record IndexSelector(String indexName, Object[] values) implements Selector {}

  record Bound(Object value, boolean inclusive) {
    Bound {
      value = value instanceof byte[] bytes ? bytes.clone() : requireNonNull(value, "value");
    }
  }

  final DefaultTable<T> table;
  final Selector selector;
  final @Nullable Bound lowerBound;
  final @Nullable Bound upperBound;
  final @Nullable Cursor cursor;
  final boolean isReverse;
  final long maxRowCount;

  private DefaultQuery(
      DefaultTable<T> table,
      Selector selector,
      @Nullable Bound lowerBound,
      @Nullable Bound upperBound,
      @Nullable Cursor cursor,
      boolean isReverse,
      long maxRowCount) {
    this.table = table;
    this.selector = selector;
    this.lowerBound = lowerBound;
    this.upperBound = upperBound;
    this.cursor = cursor;
    this.isReverse = isReverse;
    this.maxRowCount = maxRowCount;
  }

  static <T> DefaultQuery<T> from(Query<T> query) {
    return (DefaultQuery<T>) query;
  }

  static <T> Query<T> ofTable(DefaultTable<T> table, KeyRange range) {
    return new DefaultQuery<>(table, new KeySelector(range), null, null, null, false, NO_LIMIT);
  }

  static <T> Query<T> ofIndex(DefaultTable<T> table, String indexName, Object[] values) {
    Selector selector = new IndexSelector(indexName, values);
    return new DefaultQuery<>(table, selector, null, null, null, false, NO_LIMIT);
  }

  @Override
  public Query<T> atLeast(Object value) {
    return withBounds(new Bound(value, true), upperBound);
  }

  @Override
  public Query<T> greaterThan(Object value) {
    return withBounds(new Bound(value, false), upperBound);
  }

  @Override
  public Query<T> atMost(Object value) {
    return withBounds(lowerBound, new Bound(value, true));
  }

  @Override
  public Query<T> lessThan(Object value) {
    return withBounds(lowerBound, new Bound(value, false));
  }

  @Override
  public Query<T> reverse() {
    return new DefaultQuery<>(table, selector, lowerBound, upperBound, cursor, true, maxRowCount);
  }

  @Override
  public Query<T> limit(long maxRowCount) {
    if (maxRowCount < 1) {
      throw new IllegalArgumentException("maxRowCount must be positive: " + maxRowCount);
    }
    return new DefaultQuery<>(
        table, selector, lowerBound, upperBound, cursor, isReverse, maxRowCount);
  }

  @Override
  public Query<T> after(Cursor cursor) {
    requireNonNull(cursor, "cursor");
    return new DefaultQuery<>(
        table, selector, lowerBound, upperBound, cursor, isReverse, maxRowCount);
  }

  boolean hasLimit() {
    return maxRowCount != NO_LIMIT;
  }

  DefaultQuery<T> withBounds(@Nullable Bound lower, @Nullable Bound upper) {
    return new DefaultQuery<>(table, selector, lower, upper, cursor, isReverse, maxRowCount);
  }
}

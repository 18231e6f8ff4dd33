package io.revmirror.client;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.model.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * An immutable selection of rows, started by {@link Index#select}, {@link Table#selectAll} or
 * {@link Table#selectPrefix} and run by a {@link View}.
 *
 * <pre>{@code
 * view.findPage(byOwnerAndYear.select("acme").atLeast(2020).reverse().limit(50));
 * }</pre>
 *
 * <p>Bounds apply to the first index field that {@code select} left open or, in a table query, to
 * the key ({@code String} or {@code byte[]}). A later bound replaces an earlier one on its side.
 */
public final class Query<T> {
  private static final long NO_LIMIT = Long.MAX_VALUE;

  /** What a query selects before its bounds apply. */
  sealed interface Selector {}

  record KeySelector(KeyRange range) implements Selector {}

  record IndexSelector(String indexName, Object[] values) implements Selector {}

  record Bound(Object value, boolean inclusive) {
    Bound {
      requireNonNull(value, "value");
    }
  }

  final Table<T> table;
  final Selector selector;
  final @Nullable Bound lowerBound;
  final @Nullable Bound upperBound;
  final @Nullable Cursor cursor;
  final boolean isReverse;
  final long maxRowCount;

  private Query(
      Table<T> table,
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

  static <T> Query<T> ofTable(Table<T> table, KeyRange range) {
    return new Query<>(table, new KeySelector(range), null, null, null, false, NO_LIMIT);
  }

  static <T> Query<T> ofIndex(Table<T> table, String indexName, Object[] values) {
    Selector selector = new IndexSelector(indexName, values);
    return new Query<>(table, selector, null, null, null, false, NO_LIMIT);
  }

  /** Sets an inclusive lower bound. */
  public Query<T> atLeast(Object value) {
    return withBounds(new Bound(value, true), upperBound);
  }

  /** Sets an exclusive lower bound. */
  public Query<T> greaterThan(Object value) {
    return withBounds(new Bound(value, false), upperBound);
  }

  /** Sets an inclusive upper bound. */
  public Query<T> atMost(Object value) {
    return withBounds(lowerBound, new Bound(value, true));
  }

  /** Sets an exclusive upper bound. */
  public Query<T> lessThan(Object value) {
    return withBounds(lowerBound, new Bound(value, false));
  }

  /** Selects descending order. */
  public Query<T> reverse() {
    return new Query<>(table, selector, lowerBound, upperBound, cursor, true, maxRowCount);
  }

  /** Stops after {@code maxRowCount} rows. A transaction depends only on the range it consumed. */
  public Query<T> limit(long maxRowCount) {
    if (maxRowCount < 1) {
      throw new IllegalArgumentException("maxRowCount must be positive: " + maxRowCount);
    }
    return new Query<>(table, selector, lowerBound, upperBound, cursor, isReverse, maxRowCount);
  }

  /** Continues after the page that ended at {@code cursor}. */
  public Query<T> after(Cursor cursor) {
    requireNonNull(cursor, "cursor");
    return new Query<>(table, selector, lowerBound, upperBound, cursor, isReverse, maxRowCount);
  }

  boolean hasLimit() {
    return maxRowCount != NO_LIMIT;
  }

  Query<T> withBounds(@Nullable Bound lower, @Nullable Bound upper) {
    return new Query<>(table, selector, lower, upper, cursor, isReverse, maxRowCount);
  }
}

package io.revmirror.client;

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
public abstract class Query<T> {
  /** Only the library extends this class. */
  protected Query() {}

  /** Sets an inclusive lower bound. */
  public abstract Query<T> atLeast(Object value);

  /** Sets an exclusive lower bound. */
  public abstract Query<T> greaterThan(Object value);

  /** Sets an inclusive upper bound. */
  public abstract Query<T> atMost(Object value);

  /** Sets an exclusive upper bound. */
  public abstract Query<T> lessThan(Object value);

  /** Selects descending order. */
  public abstract Query<T> reverse();

  /** Stops after {@code maxRowCount} rows. A transaction depends only on the range it consumed. */
  public abstract Query<T> limit(long maxRowCount);

  /** Continues after the page that ended at {@code cursor}. */
  public abstract Query<T> after(Cursor cursor);
}

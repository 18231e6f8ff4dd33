package io.revmirror.client;

/**
 * An immutable handle to an index over the rows of a {@link Table}. It refers to the index by name,
 * so it stays valid across reloads.
 *
 * <p>Rows are ordered by their index fields, then by key. A row with an array field occurs once for
 * each element that matches. A missing field after the first is null: it sorts last, and no value
 * or bound matches it.
 */
public abstract class Index<T> {
  /** Only the library extends this class. */
  protected Index() {}

  /** Returns the name under which the index was created. */
  public abstract String getName();

  /**
   * Returns a query for the rows whose leading fields equal {@code values}.
   *
   * @param values zero or more of: a {@code String} for a string field, a {@code Long}, {@code
   *     Integer}, {@code Short} or {@code Byte} for an integer field, a {@code Boolean} for a
   *     boolean field, an {@code Instant} for an instant field. The table's mapper converts an
   *     enum, a {@code UUID}, and an {@code Instant} for an integer field.
   */
  public abstract Query<T> select(Object... values);
}

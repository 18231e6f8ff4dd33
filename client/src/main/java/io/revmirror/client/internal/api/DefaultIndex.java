package io.revmirror.client.internal.api;

import io.revmirror.client.Index;
import io.revmirror.client.Query;

/** The implementation of {@link Index}. */
final class DefaultIndex<T> extends Index<T> {
  private final DefaultTable<T> table;
  private final String name;

  DefaultIndex(DefaultTable<T> table, String name) {
    this.table = table;
    this.name = name;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public Query<T> select(Object... values) {
    return DefaultQuery.ofIndex(table, name, values.clone());
  }

  @Override
  public String toString() {
    return "index '" + name + "'";
  }
}

package io.revmirror.client;

/**
 * A view that keeps its revision until it is closed, however stale that becomes. If the row
 * versions it holds exceed the memory bound, or its source is lost, its reads throw {@link
 * UnavailableException} with {@code VIEW_EXPIRED}; they never return another revision.
 */
public interface Snapshot extends View, AutoCloseable {
  @Override
  void close();
}

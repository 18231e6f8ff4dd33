package io.revmirror.client.internal.read;

/** A {@link RowSource} that holds its revision until it is closed. */
public interface SourceView extends RowSource, AutoCloseable {

  /** Throws {@code STALE} if this revision could by now be more than 2 s stale (P8). */
  void checkStaleness();

  @Override
  void close();
}

package io.revmirror.client.internal.codec;

import io.revmirror.client.UnavailableException;
import io.revmirror.engine.model.IndexCatalog;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that one write is encoded for. A write needs no view, so it proceeds without them if
 * the client has none, as on a mirror that is still loading.
 */
final class WriteIndexes implements CatalogSource {
  private final byte[] key;
  private final CatalogSource source;
  private @Nullable IndexCatalog catalog;
  private boolean isUnavailable;

  WriteIndexes(byte[] key, CatalogSource source) {
    this.key = key;
    this.source = source;
  }

  /** Returns an empty catalog if the source is unavailable. */
  @Override
  public IndexCatalog getCatalog() {
    if (catalog == null) {
      try {
        catalog = source.getCatalog();
      } catch (UnavailableException _) {
        catalog = IndexCatalog.EMPTY;
        isUnavailable = true;
      }
    }
    return catalog;
  }

  /** Returns whether an index reads the member at {@code pointer}, or the indexes are unknown. */
  boolean mayBeIndexed(String pointer) {
    return IndexedPaths.isIndexed(getCatalog(), key, IndexedPaths.splitPointer(pointer))
        || isUnavailable;
  }
}

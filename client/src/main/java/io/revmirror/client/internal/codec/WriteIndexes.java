package io.revmirror.client.internal.codec;

import io.revmirror.client.UnavailableException;
import io.revmirror.engine.model.IndexCatalog;
import org.jspecify.annotations.Nullable;

/**
 * The indexes that one write is encoded for. A write needs no view, so it proceeds without them if
 * the client has none, as on a mirror that is still loading.
 */
final class WriteIndexes implements CatalogSource {
  private final CatalogSource source;
  private @Nullable IndexCatalog catalog;
  private boolean isIncomplete;

  WriteIndexes(CatalogSource source) {
    this.source = source;
  }

  /** Returns an empty catalog if the source is unavailable. */
  @Override
  public IndexCatalog getCatalog() {
    if (catalog == null) {
      try {
        catalog = source.getCatalog();
        isIncomplete = source.isCatalogPartial();
      } catch (UnavailableException _) {
        catalog = IndexCatalog.EMPTY;
        isIncomplete = true;
      }
    }
    return catalog;
  }

  /** Returns whether {@link #getCatalog} was called, and its result may lack an index. */
  boolean isIncomplete() {
    return isIncomplete;
  }
}

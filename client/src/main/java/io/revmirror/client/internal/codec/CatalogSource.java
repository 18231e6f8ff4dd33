package io.revmirror.client.internal.codec;

import io.revmirror.engine.model.IndexCatalog;

/** Provides the indexes of one revision. A direct client sends a request for them. */
@FunctionalInterface
public interface CatalogSource {
  /**
   * On a partial mirror, the result has the indexes inside its keyspaces, and markers of wider
   * ones.
   */
  IndexCatalog getCatalog();

  /** Notes that a read has failed with {@code OUT_OF_SCOPE} because of such a marker. */
  default void countScopeRefusal() {}
}

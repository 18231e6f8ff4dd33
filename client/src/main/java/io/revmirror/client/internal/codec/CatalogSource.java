package io.revmirror.client.internal.codec;

import io.revmirror.engine.model.IndexCatalog;

/** Provides the indexes of one revision. A direct client sends a request for them. */
@FunctionalInterface
public interface CatalogSource {
  IndexCatalog getCatalog();
}

package io.revmirror.client.internal.api;

import io.revmirror.client.Client;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import io.revmirror.client.internal.codec.CatalogSource;
import io.revmirror.client.internal.read.RowSource;
import io.revmirror.engine.model.IndexCatalog;
import org.jspecify.annotations.Nullable;

/** Reads the indexes once for a bulk job, and only if the check of a typed value needs them. */
final class JobIndexes implements CatalogSource {
  private final Client client;
  private @Nullable IndexCatalog catalog;
  private boolean isCatalogPartial;
  private @Nullable UnavailableException failure;

  JobIndexes(Client client) {
    this.client = client;
  }

  @Override
  public IndexCatalog getCatalog() {
    // A read may wait for its timeout, so a failed one is not repeated for each row.
    if (failure != null) {
      throw failure;
    }
    if (catalog == null) {
      try {
        catalog = client.read(this::readCatalog).value();
      } catch (UnavailableException e) {
        failure = e;
        throw e;
      }
    }
    return catalog;
  }

  @Override
  public boolean isCatalogPartial() {
    return isCatalogPartial;
  }

  private IndexCatalog readCatalog(View view) {
    RowSource source = ((DefaultView) view).getSource();
    isCatalogPartial = source.isCatalogPartial();
    return source.getCatalog();
  }
}

package io.revmirror.engine.batch;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.Scope;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link ChangeBatch#isScoped() scoped} batches of a node, for the keyspaces of one
 * catalog. The work is cached in the source batch, and so shared by all who share that object.
 * Immutable.
 */
public final class BatchSlicer {
  public static final BatchSlicer EMPTY = new BatchSlicer(IndexCatalog.EMPTY, Scope.NONE);

  private final IndexCatalog catalog;
  private final Scope keyspaces;

  private BatchSlicer(IndexCatalog catalog, Scope keyspaces) {
    this.catalog = catalog;
    this.keyspaces = keyspaces;
  }

  /** Returns a slicer with the same {@link #getKeyspaces} object, unless they have changed. */
  @SuppressWarnings("ReferenceEquality") // It runs for each batch, and few replace the catalog.
  public BatchSlicer withCatalog(IndexCatalog newCatalog) {
    if (newCatalog == catalog) {
      return this;
    }
    Scope newKeyspaces =
        newCatalog.prefixes() == catalog.prefixes()
            ? keyspaces
            : newCatalog.prefixes().getKeyspaces();
    return new BatchSlicer(newCatalog, newKeyspaces.equals(keyspaces) ? keyspaces : newKeyspaces);
  }

  public Scope getKeyspaces() {
    return keyspaces;
  }

  /**
   * Returns the changes of {@code batch} in {@code scope}, or null if it has none there.
   *
   * @param batch may be of any age, but its base must not be after the revision of the catalog
   * @param scope each of its prefixes must be one of {@link #getKeyspaces}
   */
  public @Nullable ChangeBatch projectBatch(ChangeBatch batch, Scope scope) {
    BatchSlices slices = batch.cachedSlices;
    if (slices == null || !slices.hasKeyspaces(keyspaces)) {
      slices = new BatchSlices(batch, keyspaces, catalog);
      batch.cachedSlices = slices;
    }
    return slices.getProjection(scope);
  }
}

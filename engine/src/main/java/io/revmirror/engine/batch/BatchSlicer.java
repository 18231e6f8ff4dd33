package io.revmirror.engine.batch;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.Scope;
import io.revmirror.engine.model.WiderIndexMarker;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link ChangeBatch#isScoped() scoped} batches of a node, for the keyspaces of one
 * catalog. The work is cached in the source batch, and so shared by all who share that object.
 * Immutable.
 */
public final class BatchSlicer {
  public static final BatchSlicer EMPTY = new BatchSlicer(IndexCatalog.EMPTY, Scope.NONE, Map.of());

  /**
   * Which mirrors an index concerns.
   *
   * @param keyspaceIndex the keyspace that it lies inside, or {@link Scope#NOT_FOUND}
   */
  record IndexExtent(byte[] keyPrefix, boolean needsMarker, int keyspaceIndex) {
    private IndexExtent withKeyspaces(Scope keyspaces) {
      return new IndexExtent(keyPrefix, needsMarker, keyspaces.findPrefixOf(keyPrefix));
    }
  }

  private final IndexCatalog catalog;
  private final Scope keyspaces;

  /** Includes the indexes of earlier catalogs, because their batches do not name their prefixes. */
  private final Map<Integer, IndexExtent> extentsByIndexId;

  private BatchSlicer(
      IndexCatalog catalog, Scope keyspaces, Map<Integer, IndexExtent> extentsByIndexId) {
    this.catalog = catalog;
    this.keyspaces = keyspaces;
    this.extentsByIndexId = extentsByIndexId;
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
    boolean hasSameKeyspaces = newKeyspaces.equals(keyspaces);
    if (hasSameKeyspaces
        && newCatalog.definitions().stream().allMatch(index -> findExtent(index.id()) != null)) {
      return new BatchSlicer(newCatalog, keyspaces, extentsByIndexId);
    }
    Map<Integer, IndexExtent> extents = new HashMap<>(extentsByIndexId);
    for (IndexDefinition index : newCatalog.definitions()) {
      boolean needsMarker = WiderIndexMarker.isNeededFor(index.spec());
      extents.put(
          index.id(), new IndexExtent(index.spec().keyPrefix(), needsMarker, Scope.NOT_FOUND));
    }
    extents.replaceAll((_, extent) -> extent.withKeyspaces(newKeyspaces));
    return new BatchSlicer(newCatalog, hasSameKeyspaces ? keyspaces : newKeyspaces, extents);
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
    return getSlices(batch).getProjection(scope);
  }

  /**
   * Returns whether {@code batch} changes an index that was dropped before the first catalog of
   * this slicer. Its projections omit those changes, so a replica cannot apply them.
   */
  public boolean hasUnknownIndex(ChangeBatch batch) {
    return getSlices(batch).hasUnknownIndex();
  }

  BatchSlicer withIndex(IndexDefinition index) {
    return findExtent(index.id()) != null ? this : withCatalog(catalog.withIndex(index));
  }

  /** Takes any id of {@link IndexTrees}. */
  @Nullable IndexExtent findExtent(int treeId) {
    return extentsByIndexId.get(IndexTrees.getIndexId(treeId));
  }

  private BatchSlices getSlices(ChangeBatch batch) {
    BatchSlices slices = batch.cachedSlices;
    if (slices == null || !slices.hasKeyspaces(keyspaces)) {
      slices = new BatchSlices(batch, this);
      batch.cachedSlices = slices;
    }
    return slices;
  }
}

package io.revmirror.engine.batch;

import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.Scope;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link ChangeBatch#isScoped() scoped} batches of a node, for the keyspaces of one
 * catalog. The work is cached in the source batch, and so shared by all who share that object.
 * Immutable.
 */
public final class BatchSlicer {
  public static final BatchSlicer EMPTY = new BatchSlicer(IndexCatalog.EMPTY, Scope.NONE);

  /** The keyspace of an index drop. Its change has only an id, so any mirror may hold the index. */
  static final int EVERY_KEYSPACE = -2;

  private final IndexCatalog catalog;
  private final Scope keyspaces;

  /** For each index, the keyspace that it lies inside, or {@link Scope#NOT_FOUND}. */
  private final Map<Integer, Integer> keyspacesByIndexId = new HashMap<>();

  private BatchSlicer(IndexCatalog catalog, Scope keyspaces) {
    this.catalog = catalog;
    this.keyspaces = keyspaces;
    for (IndexDefinition index : catalog.definitions()) {
      keyspacesByIndexId.put(index.id(), keyspaces.findPrefixOf(index.spec().keyPrefix()));
    }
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
      slices = new BatchSlices(batch, this);
      batch.cachedSlices = slices;
    }
    return slices.getProjection(scope);
  }

  BatchSlicer withIndex(IndexDefinition index) {
    return keyspacesByIndexId.containsKey(index.id())
        ? this
        : withCatalog(catalog.withIndex(index));
  }

  /** Returns the index of the keyspace whose mirrors need the current change of {@code cursor}. */
  int findKeyspace(ChangeCursor cursor) {
    return switch (cursor.getType()) {
      case PUT_ROW, DELETE_ROW -> findKeyspaceOfRow(cursor);
      case ADD_INDEX_ENTRY, REMOVE_INDEX_ENTRY -> findKeyspaceOfEntry(cursor);
      case PUT_INDEX -> keyspaces.findPrefixOf(cursor.getIndexDefinition().spec().keyPrefix());
      case DROP_INDEX -> EVERY_KEYSPACE;
      case DELETE_ABSENT_KEY, DELETE_ABSENT_RANGE, ETCD_DELETION, PUT_PREFIX_ENTRY, LEASE_CHANGE ->
          Scope.NOT_FOUND;
    };
  }

  private int findKeyspaceOfRow(ChangeCursor cursor) {
    return keyspaces.findPrefixOf(cursor.getBuffer(), cursor.getKeyOffset(), cursor.getKeyLength());
  }

  /**
   * An index that has been dropped since may have been inside a keyspace, so its entries follow
   * their rows. They are derived from those alone, and a mirror without the index ignores them.
   */
  private int findKeyspaceOfEntry(ChangeCursor cursor) {
    Integer keyspaceIndex = keyspacesByIndexId.get(IndexTrees.getIndexId(cursor.getIndexId()));
    return keyspaceIndex != null ? keyspaceIndex : findKeyspaceOfRow(cursor);
  }
}

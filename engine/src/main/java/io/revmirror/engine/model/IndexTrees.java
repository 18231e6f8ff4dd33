package io.revmirror.engine.model;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The ids of the trees that store an index.
 *
 * <p>The <em>main tree</em> has the id of the index. A compound index keeps the entries that have a
 * null field in a <em>null tree</em>, and views merge the two. Batches and snapshots describe the
 * null tree as an index of its own (journal/index-nulls.md).
 */
public final class IndexTrees {
  private static final int NULL_TREE_FLAG = 1 << 27;
  private static final int NON_NULL_FLAG = 1 << 26;

  /**
   * No index is created with a higher id, which would soon reach the flags. The rest of the ids is
   * for the rebuilds that the store starts by itself.
   */
  public static final int MAX_CREATED_INDEX_ID = NON_NULL_FLAG - (1 << 20);

  private IndexTrees() {}

  public static int getNullTreeId(int indexId) {
    return indexId | NULL_TREE_FLAG;
  }

  public static boolean isNullTreeId(int id) {
    return (id & NULL_TREE_FLAG) != 0;
  }

  /** Returns the id with which a scan or count reads only the entries without a null field. */
  public static int getNonNullId(int indexId) {
    return indexId | NON_NULL_FLAG;
  }

  public static boolean isNonNullId(int id) {
    return (id & NON_NULL_FLAG) != 0;
  }

  /** Inverts {@link #getNullTreeId} and {@link #getNonNullId}. */
  public static int getIndexId(int id) {
    return id & ~(NULL_TREE_FLAG | NON_NULL_FLAG);
  }

  /** Returns a definition for each tree of the indexes in {@code catalog}, ascending by id. */
  public static List<IndexDefinition> describeTrees(IndexCatalog catalog) {
    List<IndexDefinition> indexes = catalog.definitions();
    return Stream.concat(
            indexes.stream(),
            indexes.stream().filter(IndexTrees::hasNullTree).map(IndexTrees::describeNullTree))
        .toList();
  }

  /**
   * Returns the ascending ids of those {@link #describeTrees trees} that have not failed. Each step
   * of a build calls it in all replicas, which would compile a stream for 80 ms at the same moment.
   */
  public static int[] listTreeIds(IndexCatalog catalog) {
    int[] ids = new int[2 * catalog.definitions().size()];
    int idCount = 0;
    for (IndexDefinition index : catalog.definitions()) {
      if (index.state() != IndexState.FAILED) {
        ids[idCount++] = index.id();
      }
      if (hasNullTree(index)) {
        ids[idCount++] = getNullTreeId(index.id());
      }
    }
    Arrays.sort(ids, 0, idCount);
    return Arrays.copyOf(ids, idCount);
  }

  public static boolean hasNullTree(IndexDefinition index) {
    return index.spec().fields().size() > 1
        && index.state() != IndexState.FAILED
        && index.upgrade().phase() != IndexUpgrade.Phase.PENDING;
  }

  public static IndexDefinition describeNullTree(IndexDefinition index) {
    IndexSpec spec = index.spec();
    return new IndexDefinition(
        getNullTreeId(index.id()),
        new IndexSpec("revmirror.nulls." + index.id(), spec.keyPrefix(), spec.fields(), false),
        IndexState.READY,
        new byte[0],
        "",
        IndexUpgrade.PENDING);
  }
}

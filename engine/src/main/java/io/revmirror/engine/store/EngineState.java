package io.revmirror.engine.store;

import static java.util.Objects.requireNonNull;

import io.revmirror.engine.memory.NativeMemory;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.IndexTrees;
import io.revmirror.engine.model.Scope;
import java.util.Arrays;

/**
 * Everything that a view needs to read one revision. Immutable.
 *
 * @param rowRoot the tree of the rows present at {@code revision}
 * @param deletedRowRoot the tree of the rows absent at {@code revision} that the history may hold
 * @param indexIds the ids of the indexes that have a tree, in ascending order
 * @param indexRoots the tree of each element of {@code indexIds}
 * @param indexDigests the share of each element of {@code indexIds} in {@code digest}
 */
record EngineState(
    long epoch,
    long revision,
    long historyHash,
    long oldestRowRevision,
    long digest,
    int rowCount,
    int rowIdLimit,
    long dataBytes,
    long rowRoot,
    long deletedRowRoot,
    IndexCatalog catalog,
    int[] indexIds,
    long[] indexRoots,
    long[] indexDigests,
    KeyspaceDigests keyspaceDigests) {

  /** Returns whether the index of the tree {@code indexId} lies inside {@code scope}. */
  boolean isIndexInScope(int indexId, Scope scope) {
    return scope.containsIndex(requireNonNull(catalog.findById(indexId)).spec());
  }

  /** Returns the share of the indexes inside {@code scope} in {@code digest}. */
  long sumIndexDigests(Scope scope) {
    long sum = 0;
    for (IndexDefinition index : catalog.definitions()) {
      if (scope.containsIndex(index.spec())) {
        sum += getTreeDigest(index.id()) + getTreeDigest(IndexTrees.getNullTreeId(index.id()));
      }
    }
    return sum;
  }

  private long getTreeDigest(int indexId) {
    int slot = Arrays.binarySearch(indexIds, indexId);
    return slot < 0 ? 0 : indexDigests[slot];
  }

  /** Returns the root of the index's tree, or NULL if it has none. */
  long findIndexRoot(int indexId) {
    int slot = Arrays.binarySearch(indexIds, indexId);
    return slot < 0 ? NativeMemory.NULL : indexRoots[slot];
  }
}

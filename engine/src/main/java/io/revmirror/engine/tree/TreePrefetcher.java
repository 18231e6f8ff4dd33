package io.revmirror.engine.tree;

import io.revmirror.engine.row.RowIdTable;
import java.util.ArrayList;
import java.util.List;

/**
 * Searches for several upcoming edits in lockstep, so that their cache misses overlap: one level at
 * a time, then one round of each insertion's {@link RunSearch} at a time.
 */
public final class TreePrefetcher {
  /** About as many misses as a core keeps in flight. */
  private static final int PIVOTS_PER_ROUND = 32;

  private final RowIdTable rowIds;
  private final List<EditPath> paths = new ArrayList<>();
  private final long[] nodes;
  private final int[] heights;
  private final boolean[] isInsertion;
  private final long[] pivots;

  /** Whether the last insertion ended its run, as they do when keys are loaded in order. */
  private boolean isAppending;

  private record Insertion(EditPath path, RunSearch search) {}

  public TreePrefetcher(RowIdTable rowIds, int maxPathCount) {
    this.rowIds = rowIds;
    nodes = new long[maxPathCount];
    heights = new int[maxPathCount];
    isInsertion = new boolean[maxPathCount];
    pivots = new long[Math.max(maxPathCount, PIVOTS_PER_ROUND)];
  }

  /** The tree must not change until {@link #prefetchPaths}. */
  public void addPath(long root, EditPath path, boolean insertsMember) {
    int index = paths.size();
    nodes[index] = root;
    heights[index] = TreeNode.getHeight(root);
    isInsertion[index] = insertsMember;
    paths.add(path);
  }

  /** Prefetches and completes the added paths, then discards them. */
  public void prefetchPaths() {
    int maxHeight = 0;
    for (int index = 0; index < paths.size(); index++) {
      maxHeight = Math.max(maxHeight, heights[index]);
    }
    for (int height = maxHeight; height > 0; height--) {
      descendFrom(height);
    }
    List<Insertion> insertions = listInsertionsIntoRuns();
    if (!insertions.isEmpty()) {
      searchRuns(insertions);
    }
    paths.clear();
  }

  private void descendFrom(int height) {
    for (int index = 0; index < paths.size(); index++) {
      if (heights[index] >= height) {
        EditPath path = paths.get(index);
        int entry = TreeSearch.findChildEntry(nodes[index], path.position);
        path.setEntry(height, entry);
        nodes[index] = TreeNode.getChild(nodes[index], entry);
      }
    }

    for (int index = 0; index < paths.size(); index++) {
      TreeNode.prefetchNode(nodes[index], height - 1);
    }
  }

  private List<Insertion> listInsertionsIntoRuns() {
    List<Insertion> insertions = new ArrayList<>();
    for (int index = 0; index < paths.size(); index++) {
      EditPath path = paths.get(index);
      int run = isInsertion[index] ? TreeSearch.findRun(nodes[index], path.position) : -1;
      if (run >= 0) {
        insertions.add(
            new Insertion(path, new RunSearch(nodes[index], run, path.position, rowIds)));
      }
    }
    return insertions;
  }

  private void searchRuns(List<Insertion> insertions) {
    RunSearch[] searches = new RunSearch[insertions.size()];
    for (int index = 0; index < searches.length; index++) {
      searches[index] = insertions.get(index).search;
    }
    int pivotCount = Math.clamp(PIVOTS_PER_ROUND / searches.length, 1, RunSearch.MAX_PIVOT_COUNT);
    int searchCount =
        isAppending
            ? runRound(searches, searches.length, RunSearch.LAST_MEMBER_ONLY)
            : searches.length;
    while (searchCount > 0) {
      searchCount = runRound(searches, searchCount, pivotCount);
    }
    for (Insertion insertion : insertions) {
      insertion.path.successorCount = insertion.search.getSuccessorCount();
    }
    isAppending = insertions.getLast().path.successorCount == 0;
  }

  /** Moves the unfinished searches to the front and returns their number. */
  private int runRound(RunSearch[] searches, int searchCount, int pivotCount) {
    int totalCount = 0;
    for (int index = 0; index < searchCount; index++) {
      totalCount = searches[index].choosePivots(pivotCount, pivots, totalCount);
    }
    rowIds.prefetchKeys(pivots, totalCount);
    int unfinishedCount = 0;
    for (int index = 0; index < searchCount; index++) {
      searches[index].comparePivots();
      if (!searches[index].isDone()) {
        searches[unfinishedCount++] = searches[index];
      }
    }
    return unfinishedCount;
  }
}

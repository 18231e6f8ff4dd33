package io.revmirror.engine.tree;

import static io.revmirror.engine.memory.NativeMemory.NULL;

import java.util.Arrays;

/** The writer's current root of each tree. The number of a removed tree is reused. */
public final class TreeRoots {
  private long[] roots = new long[0];

  /** Returns the number of the new tree. */
  public int addTree(long root) {
    int tree = 0;
    while (tree < roots.length && roots[tree] != NULL) {
      tree++;
    }
    roots = Arrays.copyOf(roots, Math.max(roots.length, tree + 1));
    roots[tree] = root;
    return tree;
  }

  /** Returns the last root of the tree, for which no edit may be queued. */
  public long removeTree(int tree) {
    long root = roots[tree];
    roots[tree] = NULL;
    return root;
  }

  /** Returns the root without the queued edits, or NULL if the tree was removed. */
  public long getRoot(int tree) {
    return roots[tree];
  }

  void setRoot(int tree, long root) {
    roots[tree] = root;
  }

  /** Returns an exclusive upper bound on the numbers of the trees. */
  int getTreeLimit() {
    return roots.length;
  }
}

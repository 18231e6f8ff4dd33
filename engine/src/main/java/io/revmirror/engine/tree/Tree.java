package io.revmirror.engine.tree;

import io.revmirror.engine.memory.NativeMemory;

/** The writer's reference to the current root of one tree. */
public final class Tree {
  long root;

  public Tree(long root) {
    this.root = root;
  }

  public long getRoot() {
    return root;
  }

  public void setRoot(long root) {
    this.root = root;
  }

  /** Returns the root of a tree that is dropped, and leaves NULL in its place. */
  public long detachRoot() {
    long detachedRoot = root;
    root = NativeMemory.NULL;
    return detachedRoot;
  }
}

package io.revmirror.engine.reclaim;

/** What a retired block is, which decides who can still reach it and how it is disposed of. */
public enum GarbageKind {
  /** A superseded row version. */
  ROW_VERSION,
  /** A replaced segment of the hash table, or page of the row id table. */
  TABLE_BLOCK,
  /** A tree node. Its first eight bytes hold the first epoch that can reach it. */
  TREE_NODE,
  /** The root of a tree, or of a part of one, whose nodes are all garbage. */
  SUBTREE,
  /** A deletion marker that may still be the newest version of its key. */
  LINKED_TOMBSTONE,
  /** A deletion marker that has left the hash table, but still owns its row id. */
  UNLINKED_TOMBSTONE
}

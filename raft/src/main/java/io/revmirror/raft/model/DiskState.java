package io.revmirror.raft.model;

/** What a node knows about its own disk. */
public enum DiskState {
  /** The disk has every vote and entry that the cluster relies on this node for. */
  VERIFIED,
  /** The node is recovering: the disk looks intact, but may be old. */
  UNVERIFIED,
  /**
   * The node is recovering: the disk was found empty, corrupt, copied, superseded or behind its
   * marker.
   */
  DAMAGED
}

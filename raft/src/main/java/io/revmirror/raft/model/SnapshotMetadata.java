package io.revmirror.raft.model;

/**
 * What the core needs from a checkpoint; the driver stores it inside the checkpoint. It is equal on
 * all nodes for the same index.
 *
 * @param position the last entry that the checkpoint includes
 * @param membership the membership in effect at that entry
 */
public record SnapshotMetadata(LogPosition position, Membership membership) {
  /** Stands for the empty state machine of a node without a checkpoint. */
  public static final SnapshotMetadata EMPTY =
      new SnapshotMetadata(LogPosition.ZERO, Membership.EMPTY);
}

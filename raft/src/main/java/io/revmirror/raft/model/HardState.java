package io.revmirror.raft.model;

/**
 * The state that a node persists beside its log. Storage replaces it atomically.
 *
 * @param votedFor the node that received this node's vote in {@code term}, or {@link Member#NONE}
 * @param damaged whether the disk was found empty or corrupt and the node has not been verified
 *     since. Storage sets it, durably, before it discards anything; only the core clears it.
 */
public record HardState(long term, int votedFor, boolean damaged) {
  /** The state of an empty disk, or of one whose hard state is unreadable. */
  public static final HardState LOST = new HardState(0, Member.NONE, true);

  public HardState withDamaged(boolean newDamaged) {
    return new HardState(term, votedFor, newDamaged);
  }
}

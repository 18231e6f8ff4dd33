package io.revmirror.raft.model;

import java.util.List;

/**
 * The state that a node persists beside its log. Storage replaces it atomically.
 *
 * @param votedFor the node that received this node's vote in {@code term}, or {@link Member#NONE}
 * @param damaged whether the disk was found empty, corrupt, copied or superseded and the node has
 *     not been verified since. Storage sets it, durably, before it discards anything; only the core
 *     clears it.
 * @param lineage the latest incarnations of this disk that a leader or a cold start has seen,
 *     oldest first
 */
public record HardState(long term, int votedFor, boolean damaged, List<Long> lineage) {
  /** The state of an empty disk, or of one whose hard state is unreadable. */
  public static final HardState LOST = new HardState(0, Member.NONE, true);

  public HardState {
    lineage = List.copyOf(lineage);
  }

  /** Creates the state of a disk on which no incarnation has run. */
  public HardState(long term, int votedFor, boolean damaged) {
    this(term, votedFor, damaged, List.of());
  }

  public HardState withVote(long newTerm, int newVotedFor) {
    return new HardState(newTerm, newVotedFor, damaged, lineage);
  }

  public HardState withDamaged(boolean newDamaged) {
    return new HardState(term, votedFor, newDamaged, lineage);
  }

  public HardState withLineage(List<Long> newLineage) {
    return new HardState(term, votedFor, damaged, newLineage);
  }
}

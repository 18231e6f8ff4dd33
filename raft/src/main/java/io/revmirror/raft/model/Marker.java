package io.revmirror.raft.model;

/**
 * A lower bound on what a verified node has synced. It is kept in a memory-backed file outside the
 * data directory, so it survives a process crash but neither a reboot nor, being elsewhere, is it
 * rolled back with the disk. Storage replaces it atomically and keeps exactly one per cluster id
 * and node id on each host.
 *
 * @param incarnation the random identifier of a period in which the node forgot nothing it synced
 */
public record Marker(long incarnation, long term, int votedFor, LogPosition lastPosition) {
  /** Returns whether a disk in the given state has everything that this marker records. */
  public boolean isReachedBy(HardState hardState, LogPosition diskLastPosition) {
    boolean hasVote = votedFor == Member.NONE || votedFor == hardState.votedFor();
    boolean hasTerm = hardState.term() > term || (hardState.term() == term && hasVote);
    return !hardState.damaged() && hasTerm && diskLastPosition.compareTo(lastPosition) >= 0;
  }
}

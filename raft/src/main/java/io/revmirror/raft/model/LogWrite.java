package io.revmirror.raft.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One unit of work for storage. Storage executes writes in sequence order, and the steps of each in
 * this order. A crash may leave any prefix of the steps, but never a step without the earlier ones.
 *
 * <ol>
 *   <li>If {@code marker} is null, delete the marker file. Otherwise write {@code interimMarker},
 *       if present.
 *   <li>Persist {@code hardState}, if present.
 *   <li>If {@code resetPosition} is present, discard the whole log; it continues after that
 *       position, which a durable checkpoint covers.
 *   <li>If there are {@code entries}, discard any stored entries from the first one's index on,
 *       then append them. A discarded entry must never reappear behind a new one.
 *   <li>Sync.
 *   <li>Write {@code marker}, if present.
 *   <li>Report {@code sequence} to {@code RaftNode.onPersisted}.
 * </ol>
 *
 * <p>Consecutive writes may share one sync, the last one's marker and one report. After a failed
 * write or sync, storage must report nothing more and the node must stop.
 *
 * @param interimMarker present when entries are discarded: a marker that the disk satisfies at
 *     every step, so that a process crash during the write leaves the node verified
 * @param marker null while the node is recovering
 */
public record LogWrite(
    long sequence,
    @Nullable Marker interimMarker,
    @Nullable HardState hardState,
    @Nullable LogPosition resetPosition,
    List<LogEntry> entries,
    @Nullable Marker marker) {

  /**
   * Returns the write that formats an empty disk as a founding member of a new cluster. All
   * founding members must pass an equal {@code membership}.
   *
   * <p>It has no marker, so a node that is formatted again by mistake is no worse than one with an
   * old disk. The first election is therefore a cold start, which needs every member.
   */
  public static LogWrite createInitial(Membership membership) {
    if (!membership.hasVoters()) {
      throw new IllegalArgumentException("membership has no voter: " + membership);
    }
    LogEntry entry = new LogEntry(1, 1, EntryType.MEMBERSHIP, membership.encode());
    return new LogWrite(0, null, new HardState(1, Member.NONE, false), null, List.of(entry), null);
  }
}

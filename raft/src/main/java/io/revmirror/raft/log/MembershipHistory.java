package io.revmirror.raft.log;

import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;

/**
 * The membership at each log index. It is unknown before the first membership entry, if the
 * checkpoint at the start covered that entry.
 */
final class MembershipHistory {
  private record Change(long index, Membership membership) {}

  private final List<Change> changes = new ArrayList<>();

  /** {@code entries} are the membership entries of a log that begins after {@code baseIndex}. */
  MembershipHistory(SnapshotMetadata snapshot, long baseIndex, List<LogEntry> entries) {
    long checkpointIndex = snapshot.position().index();
    entries.stream().filter(entry -> entry.index() <= checkpointIndex).forEach(this::add);
    changes.add(
        new Change(
            changes.isEmpty() ? Math.min(baseIndex, checkpointIndex) : checkpointIndex,
            snapshot.membership()));
    entries.stream().filter(entry -> entry.index() > checkpointIndex).forEach(this::add);
  }

  /** Records {@code entry} if it changes the membership. */
  void add(LogEntry entry) {
    if (entry.type() == EntryType.MEMBERSHIP) {
      changes.add(new Change(entry.index(), Membership.decode(entry.payload())));
    }
  }

  Membership getLatest() {
    return changes.getLast().membership();
  }

  long getFirstIndex() {
    return changes.getFirst().index();
  }

  long getLatestIndex() {
    return changes.getLast().index();
  }

  Membership getAt(long index) {
    for (Change change : changes.reversed()) {
      if (change.index() <= index) {
        return change.membership();
      }
    }
    throw new IllegalArgumentException(
        "index " + index + " precedes the first known membership at " + getFirstIndex());
  }

  void truncateAfter(long index) {
    changes.removeIf(change -> change.index() > index);
  }

  void compactThrough(long index) {
    while (changes.size() > 1 && changes.get(1).index() <= index) {
      changes.removeFirst();
    }
  }
}

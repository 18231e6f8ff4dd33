package io.revmirror.raft.log;

import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;

/** The membership at each log index from the latest checkpoint on. */
final class MembershipHistory {
  private record Change(long index, Membership membership) {}

  private final List<Change> changes = new ArrayList<>();

  MembershipHistory(SnapshotMetadata snapshot) {
    changes.add(new Change(snapshot.position().index(), snapshot.membership()));
  }

  /** Records {@code entry} if it changes the membership after the checkpoint. */
  void add(LogEntry entry) {
    if (entry.type() == EntryType.MEMBERSHIP && entry.index() > getLatestIndex()) {
      changes.add(new Change(entry.index(), Membership.decode(entry.payload())));
    }
  }

  Membership getLatest() {
    return changes.getLast().membership();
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
        "index " + index + " precedes the checkpoint at " + changes.getFirst().index());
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

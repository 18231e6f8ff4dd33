package io.revmirror.raft.log;

import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogRead;
import io.revmirror.raft.model.LogSummary;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.SnapshotMetadata;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log as the core sees it: every retained entry's term, the memberships, and the newest
 * entries.
 *
 * <p>{@code baseIndex <= deliveredIndex <= commitIndex <= lastIndex} and {@code durableIndex <=
 * submittedIndex <= lastIndex} always hold. Committed entries are never truncated.
 */
public final class RaftLog {
  public static final long UNKNOWN_SUM = 0;

  private final TermMap terms;
  private final EntryCache cache;
  private final EntryLoader loader = new EntryLoader();
  private final int maxReadBytes;
  private MembershipHistory memberships;
  private long commitIndex;
  private long deliveredIndex;
  private long submittedIndex;
  private long durableIndex;
  private long inheritedIndex;
  private @Nullable LogPosition resetPosition;
  private @Nullable LogPosition retainedPosition;

  /** Creates the log. Stored entries count as durable only after the first write's marker. */
  public RaftLog(
      SnapshotMetadata snapshot, LogSummary summary, int maxReadBytes, long maxCacheBytes) {
    this.maxReadBytes = maxReadBytes;
    terms = new TermMap(summary);
    cache = new EntryCache(maxCacheBytes);
    memberships =
        new MembershipHistory(snapshot, terms.getBaseIndex(), summary.getMembershipEntries());
    submittedIndex = terms.getLastIndex();
    inheritedIndex = submittedIndex;
    restoreSnapshot(snapshot);
  }

  /** Returns the index before the first retained entry. */
  public long getBaseIndex() {
    return terms.getBaseIndex();
  }

  public long getLastIndex() {
    return terms.getLastIndex();
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the last index handed to the state machine. */
  public long getDeliveredIndex() {
    return deliveredIndex;
  }

  public long getDurableIndex() {
    return durableIndex;
  }

  /** Like {@link #getDurableIndex}, but includes what was synced before a restart or a snapshot. */
  public long getStoredIndex() {
    return Math.max(durableIndex, inheritedIndex);
  }

  public LogPosition getPosition(long index) {
    return new LogPosition(index, terms.getTerm(index));
  }

  public LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  public boolean contains(LogPosition position) {
    return terms.contains(position.index(), position.term());
  }

  /** Returns whether no log can have both {@code position} and this log's committed entries. */
  public boolean contradictsCommittedEntries(LogPosition position) {
    return contradictsEntriesThrough(commitIndex, position);
  }

  /** Returns whether no log can have both {@code position} and this log through {@code index}. */
  public boolean contradictsEntriesThrough(long index, LogPosition position) {
    if (position.index() > index) {
      return position.term() < terms.getTerm(index);
    }
    return position.index() < getBaseIndex()
        ? position.term() > terms.getTerm(getBaseIndex())
        : !contains(position);
  }

  /** Returns the last position that a log with {@code other} may share with this, or the base. */
  public LogPosition findPossibleMatch(LogPosition other) {
    return getPosition(terms.findIndexNotAfter(other));
  }

  /** Returns the latest membership, committed or not. */
  public Membership getMembership() {
    return memberships.getLatest();
  }

  /** Returns whether this log contains {@code position}, and no membership entry after it. */
  public boolean hasSameMembershipSince(LogPosition position) {
    return contains(position) && memberships.getLatestIndex() <= position.index();
  }

  /** Returns {@link Membership#sumIncarnations} at {@code index}, or {@link #UNKNOWN_SUM}. */
  public long sumIncarnationsAt(long index) {
    return index < memberships.getFirstIndex()
        ? UNKNOWN_SUM
        : memberships.getAt(index).sumIncarnations();
  }

  public boolean isMembershipCommitted() {
    return memberships.getLatestIndex() <= commitIndex;
  }

  public Membership getCommittedMembership() {
    return memberships.getAt(commitIndex);
  }

  public SnapshotMetadata getSnapshotMetadata(long index) {
    requireDelivered(index);
    return new SnapshotMetadata(getPosition(index), memberships.getAt(index));
  }

  /** Returns whether the entries that are not durable yet exceed the cache limit. */
  public boolean isBacklogged() {
    return cache.isOverLimit();
  }

  /** Appends {@code entry} after discarding any entries from its index on. */
  public void append(LogEntry entry) {
    if (entry.index() <= commitIndex || entry.index() > getLastIndex() + 1) {
      throw new IllegalArgumentException(
          "cannot append index "
              + entry.index()
              + " with commitIndex "
              + commitIndex
              + " and lastIndex "
              + getLastIndex());
    }
    if (entry.index() <= getLastIndex()) {
      truncateAfter(entry.index() - 1);
    }
    memberships.add(entry);
    terms.append(entry.term());
    cache.add(entry);
    cache.evictThrough(durableIndex);
  }

  private void truncateAfter(long index) {
    terms.truncateAfter(index);
    cache.truncateAfter(index);
    memberships.truncateAfter(index);
    durableIndex = Math.min(durableIndex, index);
    inheritedIndex = Math.min(inheritedIndex, index);
    if (index < submittedIndex) {
      submittedIndex = index;
      retainedPosition = getPosition(index);
    }
  }

  public void commitThrough(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /** Continues after {@code snapshot}, keeping the entries only if they include its position. */
  public void restoreSnapshot(SnapshotMetadata snapshot) {
    LogPosition position = snapshot.position();
    if (!contains(position)) {
      terms.reset(position);
      cache.truncateAfter(0);
      memberships = new MembershipHistory(snapshot, position.index(), List.of());
      submittedIndex = position.index();
      durableIndex = 0;
      inheritedIndex = position.index();
      resetPosition = position;
      retainedPosition = null;
    }
    commitThrough(position.index());
    deliveredIndex = position.index();
  }

  public void compactThrough(long index) {
    requireDelivered(index);
    if (index > getBaseIndex()) {
      terms.compactThrough(index);
      memberships.compactThrough(index);
    }
  }

  private void requireDelivered(long index) {
    if (index > deliveredIndex) {
      throw new IllegalArgumentException(
          "index " + index + " is past the last applied index " + deliveredIndex);
    }
  }

  /**
   * Returns a size-limited prefix of the entries from {@code fromIndex} through {@code toIndex}. If
   * they are not in memory it returns none and requests them for {@code consumerId}.
   */
  public List<LogEntry> fetchEntries(int consumerId, long fromIndex, long toIndex) {
    if (fromIndex > toIndex) {
      return List.of();
    }
    if (fromIndex >= cache.getFirstIndex()) {
      return cache.getEntries(new LogRead(consumerId, fromIndex, toIndex, maxReadBytes));
    }
    long lastUncachedIndex = Math.min(toIndex, cache.getFirstIndex() - 1);
    return loader.takeOrRequest(
        new LogRead(consumerId, fromIndex, lastUncachedIndex, maxReadBytes), terms);
  }

  /** Returns the next committed entries for the state machine. */
  public List<LogEntry> deliverCommitted(int consumerId) {
    List<LogEntry> entries = fetchEntries(consumerId, deliveredIndex + 1, commitIndex);
    deliveredIndex += entries.size();
    return entries;
  }

  /**
   * Evicts the durable, delivered entries up to {@code replicatedIndex}, except for the size of one
   * read. The garbage collector would otherwise copy every entry into its old generation.
   */
  public void evictUnusedEntries(long replicatedIndex) {
    cache.evictThrough(
        Math.min(replicatedIndex, Math.min(durableIndex, deliveredIndex)), maxReadBytes);
  }

  public List<LogRead> drainReads() {
    return loader.drainReads();
  }

  public boolean isReading() {
    return loader.isReading();
  }

  public long getCompletedReadCount() {
    return loader.getCompletedReadCount();
  }

  public void completeRead(LogRead read, List<LogEntry> entries) {
    loader.completeRead(read, entries);
  }

  public boolean hasChanges() {
    return resetPosition != null || submittedIndex < getLastIndex();
  }

  public LogChanges drainChanges() {
    LogChanges changes =
        new LogChanges(resetPosition, retainedPosition, cache.getEntriesAfter(submittedIndex));
    submittedIndex = getLastIndex();
    resetPosition = null;
    retainedPosition = null;
    return changes;
  }

  /** Records that storage has synced the current log through {@code index}. */
  public void markDurable(long index) {
    durableIndex = Math.max(durableIndex, Math.min(index, submittedIndex));
    cache.evictThrough(durableIndex);
  }
}

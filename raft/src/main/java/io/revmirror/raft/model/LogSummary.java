package io.revmirror.raft.model;

import java.util.ArrayList;
import java.util.List;

/**
 * The terms and membership entries of a stored log, collected while storage scans it at start-up.
 * It retains no command payload, so its size does not depend on the log's.
 */
public final class LogSummary {
  private final List<LogPosition> termStarts = new ArrayList<>();
  private final List<LogEntry> membershipEntries = new ArrayList<>();
  private long lastIndex;

  /**
   * Starts a summary.
   *
   * @param base the position before the first entry to be added, at or before the checkpoint. An
   *     earlier base lets this node serve lagging followers without a snapshot.
   */
  public LogSummary(LogPosition base) {
    termStarts.add(base);
    lastIndex = base.index();
  }

  /** Adds the next entry. Only the payload of a {@link EntryType#MEMBERSHIP} entry is used. */
  public void add(LogEntry entry) {
    long lastTerm = termStarts.getLast().term();
    if (entry.index() != lastIndex + 1 || entry.term() < lastTerm) {
      throw new IllegalArgumentException(
          "entry at " + entry.getPosition() + " cannot follow " + getLastPosition());
    }
    lastIndex++;
    if (entry.term() > lastTerm) {
      termStarts.add(entry.getPosition());
    }
    if (entry.type() == EntryType.MEMBERSHIP) {
      membershipEntries.add(entry);
    }
  }

  /** Returns the base, followed by the first position of each later term. */
  public List<LogPosition> getTermStarts() {
    return List.copyOf(termStarts);
  }

  public List<LogEntry> getMembershipEntries() {
    return List.copyOf(membershipEntries);
  }

  public LogPosition getLastPosition() {
    return new LogPosition(lastIndex, termStarts.getLast().term());
  }
}

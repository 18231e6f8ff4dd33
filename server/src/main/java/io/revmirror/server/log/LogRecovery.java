package io.revmirror.server.log;

import io.revmirror.engine.disk.DiskFile;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.HardState;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogSummary;
import io.revmirror.raft.model.LogWrite;
import io.revmirror.server.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scans the segments at start-up and leaves a durable log that the checkpoint can be continued by.
 *
 * <p>The writer syncs each group before it writes the next. An invalid group is therefore a torn
 * tail only if no group follows it; otherwise synced data is damaged. Damage is harmless if a later
 * group starts at or before the checkpoint. Any other damage is recorded in the hard state before
 * anything is discarded, and the node then recovers from the other nodes.
 */
public final class LogRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  private final DataDirectory directory;
  private final long checkpointIndex;
  private final NavigableMap<Long, LogEntry> membershipEntries = new TreeMap<>();
  private final List<Long> acceptedSegments = new ArrayList<>();
  private final List<Long> rejectedSegments = new ArrayList<>();
  private LogIndex index = new LogIndex();
  private long lastSegmentNumber;
  private long lastSequence;
  private int lastGroupOffset;
  private int lastGroupBytes;

  /** Why the accepted groups are not the whole log, or null if they are. */
  private @Nullable String damage;

  private LogRecovery(DataDirectory directory, long checkpointIndex) {
    this.directory = directory;
    this.checkpointIndex = checkpointIndex;
  }

  /** Recovers the log of a node whose newest intact checkpoint is at {@code checkpointIndex}. */
  public static LogRecovery recoverLog(DataDirectory directory, long checkpointIndex)
      throws IOException {
    LogRecovery recovery = new LogRecovery(directory, checkpointIndex);
    for (long number : directory.listFileNumbers(DataDirectory.SEGMENT_PREFIX)) {
      recovery.scanSegment(number);
    }
    recovery.requireContinuityWithCheckpoint();
    recovery.repairFiles();
    return recovery;
  }

  /** Returns what the consensus core needs to know about the recovered entries. */
  public LogSummary createSummary() {
    LogSummary summary = new LogSummary(index.getPosition(index.getBaseIndex()));
    byte[] noPayload = new byte[0];
    for (long entryIndex = index.getBaseIndex() + 1;
        entryIndex <= index.getLastIndex();
        entryIndex++) {
      LogEntry entry = membershipEntries.get(entryIndex);
      summary.add(
          entry != null
              ? entry
              : new LogEntry(
                  entryIndex, index.getPosition(entryIndex).term(), EntryType.NO_OP, noPayload));
    }
    return summary;
  }

  /**
   * Makes this the undamaged log of a founding member, which has acknowledged nothing yet.
   *
   * @param foundingEntries appended only if the log ends at {@code position}. Otherwise it has them
   *     already, or has changed, so that another recovery must plan again.
   */
  public void foundCluster(
      MarkerFile markerFile,
      LogPosition checkpoint,
      LogPosition position,
      List<LogEntry> foundingEntries)
      throws IOException {
    boolean isReset = acceptedSegments.isEmpty() || !index.containsPosition(checkpoint);
    LogPosition lastPosition = isReset ? checkpoint : index.getLastPosition();
    List<LogEntry> entries = lastPosition.equals(position) ? foundingEntries : List.of();
    HardState hardState = HardStateFile.readHardState(directory).withDamaged(false);
    SegmentSource segments = () -> new SegmentSource.NewSegment(++lastSegmentNumber, 0, false);
    try (LogWriter writer = new LogWriter(directory, markerFile, index, segments, lastSequence)) {
      writer.executeWrites(
          List.of(new LogWrite(0, null, hardState, isReset ? checkpoint : null, entries, null)));
      lastSequence = writer.getLastSequence();
    }
    membershipEntries.tailMap(lastPosition.index(), false).clear();
    recordMemberships(entries);
  }

  LogIndex getIndex() {
    return index;
  }

  long getLastSegmentNumber() {
    return lastSegmentNumber;
  }

  long getLastSequence() {
    return lastSequence;
  }

  private void scanSegment(long number) throws IOException {
    lastSegmentNumber = number;
    byte[] bytes;
    try (DiskFile file = directory.getDisk().openForReading(getPath(number))) {
      bytes = file.read(0, Math.toIntExact(file.getSize()));
    }
    boolean hasGroups = false;
    int offset = 0;
    while (offset < bytes.length) {
      int groupBytes = EntryGroup.readGroupBytes(bytes, offset, number, offset);
      EntryGroup group = EntryGroup.decode(bytes, offset, groupBytes);
      if (group == null) {
        int nextOffset = findNextHeader(bytes, number, offset);
        if (nextOffset == bytes.length) {
          break;
        }
        hasGroups = true;
        damage = getPath(number) + " is corrupt at offset " + offset;
        // A value inside the invalid group could look like a group.
        offset = Math.clamp((long) offset + groupBytes, nextOffset, bytes.length);
        continue;
      }
      hasGroups = true;
      group = admitGroup(number, group);
      if (group == null) {
        break;
      }
      acceptGroup(group, number, offset, groupBytes, bytes.length);
      offset += groupBytes;
    }
    if (!hasGroups) {
      directory.getDisk().delete(getPath(number));
    } else if (!isAccepted(number)) {
      rejectedSegments.add(number);
    }
  }

  /** Returns the group as it is to be applied, or null if the rest of the segment is unusable. */
  private @Nullable EntryGroup admitGroup(long number, EntryGroup group) {
    if (damage == null && !acceptedSegments.isEmpty() && group.sequence() != lastSequence + 1) {
      damage = "groups are missing before " + getPath(number);
    }
    if (damage != null && group.base().index() > checkpointIndex) {
      return null;
    }
    if (!isAccepted(number)) {
      acceptedSegments.add(number);
    }
    if (damage == null) {
      return group;
    }
    LOGGER.warn("Dropping history that the checkpoint covers: {}", damage);
    damage = null;
    return new EntryGroup(group.sequence(), true, group.base(), group.entries());
  }

  private boolean isAccepted(long number) {
    return !acceptedSegments.isEmpty() && acceptedSegments.getLast() == number;
  }

  private void acceptGroup(
      EntryGroup group, long number, int offset, int groupBytes, int fileBytes) {
    index.addGroup(group, number, offset, groupBytes, fileBytes);
    membershipEntries.tailMap(group.base().index(), false).clear();
    recordMemberships(group.entries());
    lastSequence = group.sequence();
    lastGroupOffset = offset;
    lastGroupBytes = groupBytes;
  }

  private void recordMemberships(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      if (entry.type() == EntryType.MEMBERSHIP) {
        membershipEntries.put(entry.index(), entry);
      }
    }
  }

  /** Returns the offset of the first valid header after {@code offset}, or the segment's size. */
  private static int findNextHeader(byte[] bytes, long number, int offset) {
    int nextOffset = offset + 1;
    while (nextOffset < bytes.length
        && EntryGroup.readGroupBytes(bytes, nextOffset, number, nextOffset) == 0) {
      nextOffset++;
    }
    return nextOffset;
  }

  private void requireContinuityWithCheckpoint() {
    if (index.getBaseIndex() > checkpointIndex) {
      damage =
          "the log starts after index "
              + index.getBaseIndex()
              + ", but the newest intact checkpoint is at index "
              + checkpointIndex;
      rejectedSegments.addAll(acceptedSegments);
      acceptedSegments.clear();
      index = new LogIndex();
    } else if (acceptedSegments.isEmpty() && damage == null) {
      damage = "the data directory has no log";
    }
  }

  private void repairFiles() throws IOException {
    if (damage != null) {
      LOGGER.warn("This node must recover from the other nodes: {}", damage);
      HardStateFile.markDamaged(directory);
    }
    for (long number : rejectedSegments) {
      directory.quarantineFile(getPath(number));
    }
    if (!acceptedSegments.isEmpty()) {
      Path lastSegment = getPath(acceptedSegments.getLast());
      if (damage != null) {
        directory.quarantineCopy(lastSegment);
      }
      try (DiskFile file = directory.getDisk().openForWriting(lastSegment)) {
        // After a failed sync, Linux keeps the pages readable but clean; only a rewrite saves them.
        file.write(lastGroupOffset, file.read(lastGroupOffset, lastGroupBytes));
        file.truncate((long) lastGroupOffset + lastGroupBytes);
        file.sync();
      }
    }
    directory.sync();
  }

  private Path getPath(long number) {
    return directory.getFilePath(DataDirectory.SEGMENT_PREFIX, number);
  }
}

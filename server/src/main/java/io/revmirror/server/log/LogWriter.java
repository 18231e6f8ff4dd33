package io.revmirror.server.log;

import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogWrite;
import io.revmirror.raft.model.Marker;
import io.revmirror.server.disk.DataDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link LogWrite}s on the calling thread.
 *
 * <p>Two rules make recovery unambiguous. Each group is synced before the next is written, so only
 * the last can be torn. No group is ever overwritten: a truncation or reset starts a new segment,
 * whose first group supersedes the discarded entries atomically.
 */
final class LogWriter implements Closeable {
  private static final int MAX_GROUP_BYTES = 1 << 20;

  private final DataDirectory directory;
  private final MarkerFile markerFile;
  private final LogIndex index;
  private final SegmentSource segmentSource;
  private final ByteWriter buffer = new ByteWriter();
  private final List<LogEntry> bufferedEntries = new ArrayList<>();
  private int bufferedBytes;
  private long lastSequence;
  private @Nullable DiskFile file;
  private long segmentNumber;
  private int capacityBytes;
  private boolean isPrewritten;
  private long fileOffset;

  LogWriter(
      DataDirectory directory,
      MarkerFile markerFile,
      LogIndex index,
      SegmentSource segmentSource,
      long lastSequence) {
    this.directory = directory;
    this.markerFile = markerFile;
    this.index = index;
    this.segmentSource = segmentSource;
    this.lastSequence = lastSequence;
  }

  /** Makes {@code writes} durable, with one sync if they only append less than a megabyte. */
  void executeWrites(List<LogWrite> writes) throws IOException {
    for (LogWrite write : writes) {
      prepareWrite(write);
      for (LogEntry entry : write.entries()) {
        bufferEntry(entry);
      }
    }
    flushEntries();
    Marker marker = writes.getLast().marker();
    if (marker != null) {
      markerFile.writeMarker(marker);
    }
  }

  long getLastSequence() {
    return lastSequence;
  }

  @Override
  public void close() throws IOException {
    try (markerFile) {
      if (file != null) {
        file.close();
      }
    }
  }

  private void prepareWrite(LogWrite write) throws IOException {
    if (write.marker() == null) {
      markerFile.deleteMarker();
    } else if (write.interimMarker() != null) {
      flushEntries();
      markerFile.writeMarker(write.interimMarker());
    }
    if (write.hardState() != null) {
      flushEntries();
      HardStateFile.writeHardState(directory, write.hardState());
    }
    if (write.resetPosition() != null) {
      flushEntries();
      writeGroup(new EntryGroup(++lastSequence, true, write.resetPosition(), List.of()));
    }
  }

  private void bufferEntry(LogEntry entry) throws IOException {
    if (!bufferedEntries.isEmpty()
        && (bufferedBytes >= MAX_GROUP_BYTES
            || entry.index() != bufferedEntries.getLast().index() + 1)) {
      flushEntries();
    }
    bufferedEntries.add(entry);
    bufferedBytes += entry.getSizeBytes();
  }

  private void flushEntries() throws IOException {
    if (!bufferedEntries.isEmpty()) {
      LogPosition base = index.getPosition(bufferedEntries.getFirst().index() - 1);
      writeGroup(new EntryGroup(++lastSequence, false, base, bufferedEntries));
      bufferedEntries.clear();
      bufferedBytes = 0;
    }
  }

  private void writeGroup(EntryGroup group) throws IOException {
    boolean discardsEntries = group.isReset() || group.base().index() < index.getLastIndex();
    DiskFile target =
        file == null || discardsEntries || fileOffset + bufferedBytes > capacityBytes
            ? openNextSegment()
            : file;
    group.encode(buffer, segmentNumber, fileOffset);
    target.write(fileOffset, buffer.getBuffer(), 0, buffer.getSize());
    target.sync();
    index.addGroup(group, segmentNumber, fileOffset, buffer.getSize(), capacityBytes);
    if (fileOffset == 0 && !isPrewritten) {
      index.markLastSegmentUnallocated();
    }
    fileOffset += buffer.getSize();
  }

  private DiskFile openNextSegment() throws IOException {
    if (file != null) {
      file.close();
    }
    SegmentSource.NewSegment segment = segmentSource.takeSegment();
    segmentNumber = segment.number();
    capacityBytes = segment.capacityBytes();
    isPrewritten = segment.isPrewritten();
    fileOffset = 0;
    file =
        directory
            .getDisk()
            .openForWriting(directory.getFilePath(DataDirectory.SEGMENT_PREFIX, segmentNumber));
    if (!isPrewritten) {
      directory.sync();
    }
    return file;
  }
}

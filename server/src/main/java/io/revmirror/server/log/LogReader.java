package io.revmirror.server.log;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.disk.DiskFile;
import io.revmirror.raft.model.EntryType;
import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogRead;
import io.revmirror.server.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads durable entries. Methods block, are thread-safe and share no lock with the writer's I/O. A
 * segment may be deleted during a read, which then finds nothing.
 */
final class LogReader {
  private final DataDirectory directory;
  private final LogIndex index;

  LogReader(DataDirectory directory, LogIndex index) {
    this.directory = directory;
    this.index = index;
  }

  /** Returns entries of one extent, so they are consecutive even if the log is being truncated. */
  List<LogEntry> readEntries(LogRead request) throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    long totalBytes = 0;
    for (LogEntry entry : readExtent(index.findExtent(request.fromIndex()))) {
      if (entry.index() >= request.fromIndex()
          && entry.index() <= request.toIndex()
          && (entries.isEmpty() || totalBytes < request.maxBytes())) {
        entries.add(entry);
        totalBytes += entry.getSizeBytes();
      }
    }
    return entries;
  }

  /** Returns some batches with commits after {@code afterRevision}, within both upper bounds. */
  List<ChangeBatch> readBatches(long afterRevision, long maxRevision, long maxIndex)
      throws IOException {
    List<ChangeBatch> batches = new ArrayList<>();
    for (LogEntry entry : readExtent(index.findExtentAfterRevision(afterRevision))) {
      if (entry.type() == EntryType.COMMAND && entry.index() <= maxIndex) {
        ChangeBatch batch = ChangeBatch.decode(entry.payload());
        if (batch.hasCommits()
            && batch.getRevision() > afterRevision
            && batch.getRevision() <= maxRevision) {
          batches.add(batch);
        }
      }
    }
    return batches;
  }

  private List<LogEntry> readExtent(@Nullable Extent extent) throws IOException {
    if (extent == null) {
      return List.of();
    }
    Path path = directory.getFilePath(DataDirectory.SEGMENT_PREFIX, extent.segmentNumber());
    try (DiskFile file = directory.getDisk().openForReading(path)) {
      return decodeExtent(extent, file.read(extent.fileOffset(), extent.sizeBytes()), path);
    } catch (IOException e) {
      Extent current = index.findExtent(extent.firstIndex());
      if (current == null || current.segmentNumber() != extent.segmentNumber()) {
        return List.of();
      }
      throw e;
    }
  }

  private static List<LogEntry> decodeExtent(Extent extent, byte[] bytes, Path path)
      throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    int offset = 0;
    while (offset < bytes.length) {
      long fileOffset = extent.fileOffset() + offset;
      int groupBytes = EntryGroup.readGroupBytes(bytes, offset, extent.segmentNumber(), fileOffset);
      EntryGroup group = EntryGroup.decode(bytes, offset, groupBytes);
      if (group == null) {
        throw new IOException(
            path
                + " is corrupt at offset "
                + fileOffset
                + "; a restart repairs it from the other nodes");
      }
      entries.addAll(group.entries());
      offset += groupBytes;
    }
    return entries.subList(0, (int) (extent.lastIndex() - extent.firstIndex() + 1));
  }
}

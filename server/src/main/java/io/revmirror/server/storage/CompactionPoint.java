package io.revmirror.server.storage;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.server.disk.DataDirectory;
import java.io.IOException;

/** The last log entry and revision that an operator's {@code compact} dropped from the history. */
record CompactionPoint(long logIndex, long revision) {
  private static final String FILE_NAME = "compaction";
  private static final CompactionPoint NONE = new CompactionPoint(0, 0);

  /**
   * Reads the point. If it is lost, the node only retains more history than it was asked to.
   *
   * <p>A point is written once a checkpoint covers it. So one beyond {@code checkpointIndex}
   * belongs to files that the node no longer has, as after a recovery that retired them, and is
   * erased: the next log may use that index for another entry.
   */
  static CompactionPoint readFile(DataDirectory directory, long checkpointIndex)
      throws IOException {
    ByteReader reader = directory.readState(FILE_NAME);
    CompactionPoint point =
        reader == null ? NONE : new CompactionPoint(reader.readLong(), reader.readLong());
    if (point.logIndex > checkpointIndex) {
      NONE.writeFile(directory);
      return NONE;
    }
    return point;
  }

  void writeFile(DataDirectory directory) throws IOException {
    directory.writeState(FILE_NAME, new ByteWriter().writeLong(logIndex).writeLong(revision));
  }
}

package io.revmirror.server.storage;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.server.disk.DataDirectory;
import java.io.IOException;

/** The last log entry and revision that an operator's {@code compact} dropped from the history. */
record CompactionPoint(long logIndex, long revision) {
  private static final String FILE_NAME = "compaction";

  /** Reads the point. If it is lost, the node only retains more history than it was asked to. */
  static CompactionPoint readFile(DataDirectory directory) throws IOException {
    ByteReader reader = directory.readState(FILE_NAME);
    return reader == null
        ? new CompactionPoint(0, 0)
        : new CompactionPoint(reader.readLong(), reader.readLong());
  }

  void writeFile(DataDirectory directory) throws IOException {
    directory.writeState(FILE_NAME, new ByteWriter().writeLong(logIndex).writeLong(revision));
  }
}

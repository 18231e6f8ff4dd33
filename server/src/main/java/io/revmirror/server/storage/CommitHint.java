package io.revmirror.server.storage;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.server.disk.DataDirectory;
import io.revmirror.server.log.LogIndex;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a lower bound of the committed revision across restarts, so that a recovery treats few
 * revisions as ambiguous, and a node notices a leader of another history. The file is never synced:
 * without it, the bound is the checkpoint.
 */
public final class CommitHint {
  private static final String FILE_NAME = "commit-hint";
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitHint.class);

  /** A committed entry, and the revision that the log has reached there. */
  private record CommitPoint(LogPosition position, long revision) {
    static final CommitPoint NONE = new CommitPoint(new LogPosition(0, 0), 0);
  }

  private final DataDirectory directory;
  private volatile CommitPoint current;

  /** Confined to the log writer. */
  private CommitPoint saved;

  /** Reads the file. Blocks. */
  CommitHint(DataDirectory directory) {
    this.directory = directory;
    saved = readFile(directory);
    current = saved;
  }

  public void recordApplied(LogPosition position, long revision) {
    current = new CommitPoint(position, revision);
  }

  public LogPosition getPosition() {
    return current.position();
  }

  /** Returns a revision through which the log of {@code index} is known to be committed, or 0. */
  public long getCommittedRevision(LogIndex index) {
    CommitPoint point = current;
    return index.containsPosition(point.position()) ? point.revision() : 0;
  }

  /** Blocks. Log writer only. */
  void saveIfChanged() {
    CommitPoint point = current;
    if (point.equals(saved)) {
      return;
    }
    try {
      directory.overwriteState(
          FILE_NAME,
          new ByteWriter()
              .writeLong(point.position().index())
              .writeLong(point.position().term())
              .writeLong(point.revision()));
      saved = point;
    } catch (IOException e) {
      LOGGER.debug("Could not write {}: {}", FILE_NAME, e.toString());
    }
  }

  private static CommitPoint readFile(DataDirectory directory) {
    try {
      ByteReader reader = directory.readState(FILE_NAME);
      if (reader != null) {
        return new CommitPoint(
            new LogPosition(reader.readLong(), reader.readLong()), reader.readLong());
      }
    } catch (IOException e) {
      LOGGER.warn("Could not read {}: {}", FILE_NAME, e.toString());
    }
    return CommitPoint.NONE;
  }
}

package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.cluster.ClusterHistory;
import java.util.List;

/**
 * Identifies the commits on a node's disk, so that a recovery does not discard saved ones.
 *
 * @param history the history that the node reaches if it applies its whole log
 * @param retiredLogs the logs that earlier recoveries moved into subdirectories
 */
public record LogHistory(ClusterHistory history, List<RetiredLog> retiredLogs) implements Message {
  /** The path of a retired data directory, and the last entry of its log. */
  public record RetiredLog(String directory, long term, long index) {
    private static RetiredLog readFrom(ByteReader reader) {
      return new RetiredLog(reader.readString(), reader.readVarLong(), reader.readVarLong());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeString(directory).writeVarLong(term).writeVarLong(index);
    }

    public boolean isMoreCurrentThan(LogStatus log) {
      return term != log.term() ? term > log.term() : index > log.index();
    }
  }

  public static LogHistory readFrom(ByteReader reader) {
    return new LogHistory(ClusterHistory.readFrom(reader), reader.readList(RetiredLog::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    history.writeTo(writer);
    writer.writeList(retiredLogs, RetiredLog::writeTo);
  }
}

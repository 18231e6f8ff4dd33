package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;

/**
 * Reads the rows that commits have replaced, from the node's row history. The reply is {@link
 * PreviousRowsReply}, or a failure with {@code COMPACTED} if the first change precedes that
 * history.
 *
 * @param changes in revision order
 */
public record PreviousRowsRequest(long viewId, List<Change> changes) implements ViewRequest {
  public static final int MAX_CHANGE_COUNT = 4096;

  /** The commit of {@code revision} has put or deleted {@code key}. */
  public record Change(long revision, byte[] key) {
    private static Change readFrom(ByteReader reader) {
      return new Change(reader.readVarLong(), reader.readBytes());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarLong(revision).writeBytes(key);
    }
  }

  public static PreviousRowsRequest readFrom(ByteReader reader) {
    return new PreviousRowsRequest(
        reader.readVarLong(), reader.readList(MAX_CHANGE_COUNT, Change::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(viewId).writeList(changes, Change::writeTo);
  }
}

package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * Asks a node to keep the snapshot of {@code snapshotRevision}, and the history after it, for a few
 * more seconds. The reply is {@link LeaseReply}.
 */
public record LeaseRequest(long snapshotRevision) implements SnapshotRequest {
  public static LeaseRequest readFrom(ByteReader reader) {
    return new LeaseRequest(reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(snapshotRevision);
  }
}

package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Endpoint;
import java.util.List;

/**
 * Asks a node to keep the snapshot of {@code snapshotRevision}, and the history after it, for a few
 * more seconds. The reply is {@link HoldReply}.
 *
 * @param failedPeers the mirrors that failed to deliver a chunk since the sender's last request
 */
public record HoldRequest(long snapshotRevision, List<Endpoint> failedPeers)
    implements SnapshotRequest {
  public static final int MAX_FAILED_PEER_COUNT = 8;

  public static HoldRequest readFrom(ByteReader reader) {
    return new HoldRequest(
        reader.readVarLong(), reader.readList(MAX_FAILED_PEER_COUNT, Endpoint::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(snapshotRevision).writeList(failedPeers, Endpoint::writeTo);
  }
}

package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * Asks for the newest snapshot, and takes a hold on it. The reply is {@link ManifestReply}.
 *
 * @param minRevision the lowest acceptable revision
 * @param minLogIndex the lowest acceptable log index. Only store nodes pass a positive value, and
 *     only they receive the manifest's attachment.
 */
public record ManifestRequest(long minRevision, long minLogIndex) implements SnapshotRequest {
  public static ManifestRequest readFrom(ByteReader reader) {
    return new ManifestRequest(reader.readVarLong(), reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(minRevision).writeVarLong(minLogIndex);
  }
}

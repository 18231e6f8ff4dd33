package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** Asks for one chunk of a snapshot. The reply is {@link ChunkReply}. */
public record ChunkRequest(long snapshotRevision, int chunkIndex) implements Message {
  public static ChunkRequest readFrom(ByteReader reader) {
    return new ChunkRequest(reader.readVarLong(), reader.readVarInt());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(snapshotRevision).writeVarInt(chunkIndex);
  }
}

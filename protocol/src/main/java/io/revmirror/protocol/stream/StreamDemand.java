package io.revmirror.protocol.stream;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * Tells the source of a stream which batches a caller is waiting for, so that they are sent without
 * coalescing. It has no reply, and affects only when batches are sent. The leader also pushes one
 * to a client that will soon retry a transaction, and a mirror passes it on.
 *
 * @param revision the revision that a caller waits for
 * @param sessionId the mirror's client session, all of whose later commits will be waited for too,
 *     or 0 to keep the session that was last given
 */
public record StreamDemand(long revision, long sessionId) implements Message {
  public static StreamDemand readFrom(ByteReader reader) {
    return new StreamDemand(reader.readVarLong(), reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeLong(sessionId);
  }
}

package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Endpoint;

/**
 * A node of the cluster.
 *
 * @param voter false for a learner
 */
public record Member(int id, Endpoint endpoint, boolean voter) {
  public static Member readFrom(ByteReader reader) {
    return new Member(reader.readVarInt(), Endpoint.readFrom(reader), reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(id);
    endpoint.writeTo(writer);
    writer.writeBoolean(voter);
  }
}

package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * What a node knows outside its log. It precedes all Raft messages on a peer connection, and is
 * repeated with each heartbeat.
 *
 * @param configuredIds the members in the sender's configuration
 * @param endpoint the sender's own entry there
 */
public record PeerState(List<Integer> configuredIds, Endpoint endpoint) implements Message {
  public static PeerState readFrom(ByteReader reader) {
    return new PeerState(reader.readList(ByteReader::readVarInt), Endpoint.readFrom(reader));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(configuredIds, (element, output) -> output.writeVarInt(element));
    endpoint.writeTo(writer);
  }
}

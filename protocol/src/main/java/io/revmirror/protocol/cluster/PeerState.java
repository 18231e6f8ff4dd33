package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * What a node tells a peer outside the consensus protocol. It precedes all Raft messages on a peer
 * connection, and is repeated with each heartbeat.
 *
 * @param configuredIds the members in the sender's configuration
 * @param endpoint the sender's own entry there
 * @param processId random for each start of the sender
 * @param incarnation the sender's own
 * @param recipientIncarnation the recipient's incarnation in the sender's log, which ends at {@code
 *     lastIndex} and {@code lastTerm}
 */
public record PeerState(
    List<Integer> configuredIds,
    Endpoint endpoint,
    long processId,
    long incarnation,
    long recipientIncarnation,
    long lastIndex,
    long lastTerm)
    implements Message {
  public static PeerState readFrom(ByteReader reader) {
    return new PeerState(
        reader.readList(ByteReader::readVarInt),
        Endpoint.readFrom(reader),
        reader.readLong(),
        reader.readLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(configuredIds, (element, output) -> output.writeVarInt(element));
    endpoint.writeTo(writer);
    writer.writeLong(processId).writeLong(incarnation).writeLong(recipientIncarnation);
    writer.writeVarLong(lastIndex).writeVarLong(lastTerm);
  }
}

package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;
import java.util.UUID;

/**
 * Asks an empty node to record that it is a founder of {@code clusterId}, should that cluster come
 * to exist. It is the first and only request of its connection, and the reply is {@code Success}.
 *
 * @param recipientId the id that the sender expects at the endpoint
 * @param members the sender's configuration in id order, which the recipient's must equal
 */
public record FoundingProposal(UUID clusterId, int recipientId, List<Member> members)
    implements Message {
  public static FoundingProposal readFrom(ByteReader reader) {
    return new FoundingProposal(
        reader.readUuid(), reader.readVarInt(), reader.readList(Member::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeUuid(clusterId)
        .writeVarInt(recipientId)
        .writeList(members, (member, output) -> member.writeTo(output));
  }
}

package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * The result of verifying one node at {@code revision}.
 *
 * @param problems empty if the replica is consistent
 */
public record VerifyReply(
    int nodeId, long revision, long rowCount, long digest, List<String> problems)
    implements Message {
  public static VerifyReply readFrom(ByteReader reader) {
    return new VerifyReply(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(ByteReader::readString));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(nodeId);
    writer.writeVarLong(revision);
    writer.writeVarLong(rowCount);
    writer.writeVarLong(digest);
    writer.writeList(problems, (element, output) -> output.writeString(element));
  }
}

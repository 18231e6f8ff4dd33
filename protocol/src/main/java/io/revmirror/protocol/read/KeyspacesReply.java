package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Limits;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * The keyspaces on one node, after every commit that was acknowledged before the request arrived.
 *
 * @param keyspaces those that the identity may read, in ascending order of prefix
 */
public record KeyspacesReply(long revision, List<Entry> keyspaces) implements Message {
  public static final int READY_PERCENT = 100;

  /**
   * One keyspace.
   *
   * @param progressPercent {@link #READY_PERCENT} once the node serves it, and before that an
   *     estimate for the checkpoint that prepares it
   * @param subscriberCount the partial mirrors and watchers that stream it from this node
   */
  public record Entry(byte[] prefix, long rowCount, int progressPercent, int subscriberCount) {
    private static Entry readFrom(ByteReader reader) {
      return new Entry(
          reader.readBytes(), reader.readVarLong(), reader.readVarInt(), reader.readVarInt());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeBytes(prefix).writeVarLong(rowCount);
      writer.writeVarInt(progressPercent).writeVarInt(subscriberCount);
    }
  }

  public static KeyspacesReply readFrom(ByteReader reader) {
    return new KeyspacesReply(
        reader.readVarLong(), reader.readList(Limits.MAX_KEYSPACE_COUNT, Entry::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeList(keyspaces, Entry::writeTo);
  }
}

package io.revmirror.protocol.commit;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * The terms on which a node accepts commits. It pushes them after the handshake, and again while
 * the client commits.
 *
 * @param size how many transactions the client may have in progress
 * @param clockNanos the node's monotonic clock, in which {@link Admission#deadlineNanos} is given
 */
public record CommitWindow(int size, long clockNanos) implements Message {
  public static final int MIN_SIZE = 16;
  public static final int MAX_SIZE = 512;

  public static CommitWindow readFrom(ByteReader reader) {
    return new CommitWindow(reader.readVarInt(), reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(size).writeLong(clockNanos);
  }
}

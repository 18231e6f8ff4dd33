package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * The request of a protocol adapter that one node forwards to the leader, or its reply.
 *
 * @param lease in a request, the latest that the sender received; in a reply, a new one. Null from
 *     a node of the previous version.
 * @param isLeaseExpired in a reply, that the request was not executed and needs the new lease
 */
public record ForwardedPayload(byte[] bytes, @Nullable Lease lease, boolean isLeaseExpired)
    implements Message {
  /** A reading of the monotonic clock of the leader of {@code term}. */
  public record Lease(long term, long issueNanos) {}

  public ForwardedPayload(byte[] bytes) {
    this(bytes, null, false);
  }

  public static ForwardedPayload readFrom(ByteReader reader) {
    byte[] bytes = reader.readBytes();
    return reader.hasRemaining()
        ? new ForwardedPayload(
            bytes, new Lease(reader.readVarLong(), reader.readLong()), reader.readBoolean())
        : new ForwardedPayload(bytes);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes);
  }

  @Override
  public void writeExtensionTo(ByteWriter writer) {
    if (lease != null) {
      writer.writeVarLong(lease.term()).writeLong(lease.issueNanos()).writeBoolean(isLeaseExpired);
    }
  }
}

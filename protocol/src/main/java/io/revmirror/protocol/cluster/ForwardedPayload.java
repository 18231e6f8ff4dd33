package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * The request of a protocol adapter that one node forwards to the leader, or its reply.
 *
 * @param lease in a request, the latest that the sender received; in a reply, a new one
 * @param isLeaseExpired in a reply, that the request was not executed and needs the new lease
 */
public record ForwardedPayload(byte[] bytes, Lease lease, boolean isLeaseExpired)
    implements Message {
  /** A reading of the monotonic clock of the leader of {@code term}. */
  public record Lease(long term, long issueNanos) {}

  public static ForwardedPayload readFrom(ByteReader reader) {
    return new ForwardedPayload(
        reader.readBytes(),
        new Lease(reader.readVarLong(), reader.readLong()),
        reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes);
    writer.writeVarLong(lease.term()).writeLong(lease.issueNanos()).writeBoolean(isLeaseExpired);
  }
}

package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/**
 * The request of a protocol adapter that one node forwards to the leader, or its reply.
 *
 * @param token in a request, the latest that the sender received; in a reply, a new one
 * @param isTokenExpired in a reply, that the request was not executed and needs the new token
 * @param timeoutNanos in a request, the time after the token's issue from which the leader must not
 *     accept it, or 0 for no limit
 */
public record ForwardedPayload(byte[] bytes, Token token, boolean isTokenExpired, long timeoutNanos)
    implements Message {
  public ForwardedPayload(byte[] bytes, Token token, boolean isTokenExpired) {
    this(bytes, token, isTokenExpired, 0);
  }

  /** A reading of the monotonic clock of the leader of {@code term}. */
  public record Token(long term, long issueNanos) {}

  public static ForwardedPayload readFrom(ByteReader reader) {
    return new ForwardedPayload(
        reader.readBytes(),
        new Token(reader.readVarLong(), reader.readLong()),
        reader.readBoolean(),
        reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes);
    writer.writeVarLong(token.term()).writeLong(token.issueNanos()).writeBoolean(isTokenExpired);
    writer.writeLong(timeoutNanos);
  }
}

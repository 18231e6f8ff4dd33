package io.revmirror.protocol.propagation;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;

/** Every issuer of an unexpired permit below the requested revision, and possibly others. */
public record IssuersReply(List<Issuer> issuers) implements Message {

  /**
   * A node process whose permits expire within {@code remainingNanos}.
   *
   * @param nonce identifies the process, or is 0 for processes that the leader does not know
   */
  public record Issuer(long nonce, long remainingNanos) {
    private static Issuer readFrom(ByteReader reader) {
      return new Issuer(reader.readLong(), reader.readVarLong());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeLong(nonce).writeVarLong(remainingNanos);
    }
  }

  public static IssuersReply readFrom(ByteReader reader) {
    return new IssuersReply(reader.readList(Issuer::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(issuers, Issuer::writeTo);
  }
}

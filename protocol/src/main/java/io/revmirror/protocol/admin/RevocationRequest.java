package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** Makes every node refuse, or accept again, all certificates with {@code identityName}. */
public record RevocationRequest(String identityName, boolean revoked) implements AdminRequest {
  public static RevocationRequest readFrom(ByteReader reader) {
    return new RevocationRequest(reader.readString(), reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeString(identityName).writeBoolean(revoked);
  }
}

package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.security.Identity;
import java.util.List;

/** The identities that a mirror must not serve. Pushed to clients unless the list stays empty. */
public record RevokedIdentities(List<String> names) implements Message {
  public static final RevokedIdentities NONE = new RevokedIdentities(List.of());

  public static RevokedIdentities readFrom(ByteReader reader) {
    return new RevokedIdentities(reader.readList(ByteReader::readString));
  }

  /** Returns the refusal of a revoked {@code identity}. */
  public static Failure createRefusal(Identity identity) {
    return createRefusal(identity.name());
  }

  public static Failure createRefusal(String identityName) {
    return new Failure(ErrorCode.UNAUTHENTICATED, "identity '" + identityName + "' is revoked");
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(names, (name, output) -> output.writeString(name));
  }
}

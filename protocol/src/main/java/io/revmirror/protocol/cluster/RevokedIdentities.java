package io.revmirror.protocol.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.security.Identity;
import java.util.List;

/**
 * The identities that a client must neither serve nor trust as a node. Pushed to clients unless the
 * list stays empty.
 */
public record RevokedIdentities(List<String> names) implements Message {
  /**
   * How long a node or mirror may send rows after it has asked a majority for this list. A later
   * revocation is thus in effect everywhere after this time.
   */
  public static final long VALIDITY_NANOS = SECONDS.toNanos(2);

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

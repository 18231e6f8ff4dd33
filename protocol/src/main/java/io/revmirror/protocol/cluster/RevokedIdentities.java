package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.snapshot.SnapshotManifest;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.security.Identity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The identities that a mirror must not serve. Pushed to clients unless the list stays empty. */
public record RevokedIdentities(List<String> names) implements Message {
  public static final RevokedIdentities NONE = new RevokedIdentities(List.of());

  private static final int ATTACHMENT_MAGIC = 0x52564D49; // "RVMI"

  /** Returns the list in a backup's manifest, or null if it has none, as before 0.4.0. */
  public static @Nullable RevokedIdentities fromBackup(SnapshotManifest manifest) {
    ByteReader reader = new ByteReader(manifest.attachment());
    return manifest.attachment().length > Integer.BYTES && reader.readInt() == ATTACHMENT_MAGIC
        ? readFrom(reader)
        : null;
  }

  /** Returns the manifest attachment that {@link #fromBackup} reads. */
  public byte[] encodeAttachment() {
    ByteWriter writer = new ByteWriter().writeInt(ATTACHMENT_MAGIC);
    writeTo(writer);
    return writer.toByteArray();
  }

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

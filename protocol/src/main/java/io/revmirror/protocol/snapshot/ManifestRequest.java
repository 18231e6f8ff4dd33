package io.revmirror.protocol.snapshot;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ScopeField;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;

/**
 * Asks for the newest snapshot, and takes a hold on it. The reply is {@link ManifestReply}.
 *
 * @param minRevision the lowest acceptable revision
 * @param minLogIndex the lowest acceptable log index. Only store nodes pass a positive value, and
 *     only they receive the manifest's attachment.
 * @param scope the keyspaces whose chunks the manifest lists
 * @param includesLeases whether the attachment is to be the etcd leases, for a backup
 * @param offset the bytes of the manifest received so far. If it is positive, the request is for
 *     the next part of the manifest whose revision is exactly {@code minRevision}.
 */
public record ManifestRequest(
    long minRevision, long minLogIndex, Scope scope, boolean includesLeases, int offset)
    implements SnapshotRequest, VersionedMessage {
  public ManifestRequest(long minRevision, long minLogIndex) {
    this(minRevision, minLogIndex, Scope.ALL);
  }

  public ManifestRequest(long minRevision, long minLogIndex, Scope scope) {
    this(minRevision, minLogIndex, scope, false);
  }

  public ManifestRequest(long minRevision, long minLogIndex, Scope scope, boolean includesLeases) {
    this(minRevision, minLogIndex, scope, includesLeases, 0);
  }

  public static ManifestRequest readFrom(ByteReader reader, WireVersion version) {
    return new ManifestRequest(
        reader.readVarLong(),
        reader.readVarLong(),
        ScopeField.readScope(reader, version),
        version.isAtLeast(WireVersion.V0_6_0) && reader.readBoolean(),
        version.isAtLeast(WireVersion.V0_7_0) ? reader.readVarInt() : 0);
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeVarLong(minRevision).writeVarLong(minLogIndex);
    ScopeField.writeScope(scope, writer, version);
    if (version.isAtLeast(WireVersion.V0_6_0)) {
      writer.writeBoolean(includesLeases); // A cluster with a node of 0.5.0 has none.
    }
    if (version.isAtLeast(WireVersion.V0_7_0)) {
      writer.writeVarInt(offset);
    }
  }
}

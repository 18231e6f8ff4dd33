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
 */
public record ManifestRequest(long minRevision, long minLogIndex, Scope scope)
    implements SnapshotRequest, VersionedMessage {
  public ManifestRequest(long minRevision, long minLogIndex) {
    this(minRevision, minLogIndex, Scope.ALL);
  }

  public static ManifestRequest readFrom(ByteReader reader, WireVersion version) {
    return new ManifestRequest(
        reader.readVarLong(), reader.readVarLong(), ScopeField.readScope(reader, version));
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeVarLong(minRevision).writeVarLong(minLogIndex);
    ScopeField.writeScope(scope, writer, version);
  }
}

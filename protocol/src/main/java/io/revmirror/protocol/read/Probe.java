package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ScopeField;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;

/**
 * Asks for the current revision, and reports the progress of the sender to operators.
 *
 * @param state the name of the state of the mirror
 * @param loadedBytes snapshot bytes loaded so far, or 0
 * @param totalBytes the size of the snapshot being loaded, or 0
 * @param mirrorId a random number that distinguishes mirrors of the same name and host, or 0
 * @param scope the keys whose digest the reply has
 */
public record Probe(
    long appliedRevision,
    String state,
    long loadedBytes,
    long totalBytes,
    int mirrorId,
    Scope scope)
    implements VersionedMessage {
  /** The state of a sender that follows the stream without holding a copy. */
  public static final String WATCHING = "WATCHING";

  public Probe(long appliedRevision, String state, long loadedBytes, long totalBytes) {
    this(appliedRevision, state, loadedBytes, totalBytes, 0);
  }

  public Probe(
      long appliedRevision, String state, long loadedBytes, long totalBytes, int mirrorId) {
    this(appliedRevision, state, loadedBytes, totalBytes, mirrorId, Scope.ALL);
  }

  public static Probe readFrom(ByteReader reader, WireVersion version) {
    return new Probe(
        reader.readVarLong(),
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readInt(),
        ScopeField.readScope(reader, version));
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer
        .writeVarLong(appliedRevision)
        .writeString(state)
        .writeVarLong(loadedBytes)
        .writeVarLong(totalBytes)
        .writeInt(mirrorId);
    ScopeField.writeScope(scope, writer, version);
  }
}

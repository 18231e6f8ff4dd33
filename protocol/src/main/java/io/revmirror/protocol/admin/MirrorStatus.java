package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Endpoint;

/**
 * A mirror as of its last probe.
 *
 * @param streaming false if the mirror only probes on this connection, as it does on several nodes
 *     while it loads
 * @param lagRevisions how far the mirror was behind the node when the probe arrived
 * @param totalBytes the size of the snapshot that the mirror is loading, or 0
 */
public record MirrorStatus(
    String name,
    Endpoint address,
    boolean streaming,
    String state,
    long revision,
    long lagRevisions,
    long probeAgeMillis,
    long loadedBytes,
    long totalBytes) {
  public static MirrorStatus readFrom(ByteReader reader) {
    return new MirrorStatus(
        reader.readString(),
        Endpoint.readFrom(reader),
        reader.readBoolean(),
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(name);
    address.writeTo(writer);
    writer.writeBoolean(streaming);
    writer.writeString(state);
    writer.writeVarLong(revision);
    writer.writeVarLong(lagRevisions);
    writer.writeVarLong(probeAgeMillis);
    writer.writeVarLong(loadedBytes);
    writer.writeVarLong(totalBytes);
  }
}

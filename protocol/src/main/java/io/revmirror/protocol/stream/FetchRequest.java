package io.revmirror.protocol.stream;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ScopeField;
import io.revmirror.protocol.VersionedMessage;
import io.revmirror.protocol.WireVersion;

/** Asks for the batches after {@code revision} that the node has in memory now. */
public record FetchRequest(long revision, Scope scope) implements VersionedMessage {
  public FetchRequest(long revision) {
    this(revision, Scope.ALL);
  }

  public static FetchRequest readFrom(ByteReader reader, WireVersion version) {
    return new FetchRequest(reader.readVarLong(), ScopeField.readScope(reader, version));
  }

  @Override
  public void writeTo(ByteWriter writer, WireVersion version) {
    writer.writeVarLong(revision);
    ScopeField.writeScope(scope, writer, version);
  }
}

package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** Asks for the {@link ChangedKeys} of a range of revisions in a node's log, committed or not. */
public record ChangedKeysRequest(long afterRevision, long throughRevision) implements AdminRequest {
  public static ChangedKeysRequest readFrom(ByteReader reader) {
    return new ChangedKeysRequest(reader.readVarLong(), reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(afterRevision).writeVarLong(throughRevision);
  }
}

package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.Message;
import org.jspecify.annotations.Nullable;

/** The row at the revision of the view, or null if the key is absent. */
public record GetReply(long revision, @Nullable StoredRow row) implements Message {
  public static GetReply readFrom(ByteReader reader) {
    return new GetReply(
        reader.readVarLong(), reader.readBoolean() ? StoredRow.readFrom(reader) : null);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeBoolean(row != null);
    if (row != null) {
      row.writeTo(writer);
    }
  }
}

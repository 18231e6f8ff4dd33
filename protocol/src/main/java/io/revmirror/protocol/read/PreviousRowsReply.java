package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.engine.model.StoredRow;
import io.revmirror.protocol.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link PreviousRowsRequest} on a view of {@code revision}.
 *
 * @param entries one for each of the first changes, until the byte limit of a page was reached
 */
public record PreviousRowsReply(long revision, List<Entry> entries) implements Message {
  /** {@code row} is null if the key had none. */
  public record Entry(@Nullable StoredRow row) {
    private static Entry readFrom(ByteReader reader) {
      return new Entry(reader.readBoolean() ? StoredRow.readFrom(reader) : null);
    }

    private void writeTo(ByteWriter writer) {
      writer.writeBoolean(row != null);
      if (row != null) {
        row.writeTo(writer);
      }
    }
  }

  public static PreviousRowsReply readFrom(ByteReader reader) {
    return new PreviousRowsReply(reader.readVarLong(), reader.readList(Entry::readFrom));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeList(entries, Entry::writeTo);
  }
}

package io.revmirror.protocol.read;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;
import io.revmirror.protocol.Message;
import java.util.Optional;
import io.revmirror.engine.model.StoredRow;

/**
 * Answers a {@link PreviousRowsRequest} on a view of {@code revision}.
 *
 * @param rows one for each of the first changes, until the byte limit of a page was reached
 */
public record PreviousRowsReply(long revision, List<Optional<StoredRow>> rows) implements Message {
  public static PreviousRowsReply readFrom(ByteReader reader) {
    return new PreviousRowsReply(reader.readVarLong(), reader.readList(PreviousRowsReply::readRow));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision).writeList(rows, PreviousRowsReply::writeRow);
  }

  private static Optional<StoredRow> readRow(ByteReader reader) {
    return reader.readBoolean() ? Optional.of(StoredRow.readFrom(reader)) : Optional.empty();
  }

  private static void writeRow(Optional<StoredRow> row, ByteWriter writer) {
    writer.writeBoolean(row.isPresent());
    row.ifPresent(present -> present.writeTo(writer));
  }
}

package io.revmirror.protocol.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;

/** Consecutive committed batches, possibly none, in reply to a {@link FetchRequest}. */
public record FetchReply(List<ChangeBatch> batches) implements Message {
  /** The limit on the total size of {@code batches}. */
  public static final int MAX_BYTES = 128 << 10;

  public static FetchReply readFrom(ByteReader reader) {
    return new FetchReply(reader.readList(item -> ChangeBatch.decode(item.readBytes())));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(batches, (batch, output) -> output.writeBytes(batch.getBytes()));
  }
}

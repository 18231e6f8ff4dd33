package io.revmirror.protocol.stream;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;

/** One committed batch, pushed to a subscriber as the bytes of its log entry. */
public record BatchFrame(ChangeBatch batch) implements Message {
  public static BatchFrame readFrom(ByteReader reader) {
    return new BatchFrame(ChangeBatch.decode(reader.readRaw(reader.getRemaining())));
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeRaw(batch.getBytes());
  }
}

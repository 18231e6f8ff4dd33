package io.revmirror.protocol.trace;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * Asks for the node's part of a transaction that has just committed, on the connection that carried
 * its attempts or its batch. The reply is {@link TraceReply}.
 *
 * @param sequences those of its attempts on this connection, of which the last one committed; empty
 *     on the connection of the stream
 * @param latencyNanos how long the transaction took
 */
public record TraceRequest(List<Long> sequences, long revision, long latencyNanos)
    implements Message {
  public static final int MAX_ATTEMPT_COUNT = 16;

  public TraceRequest {
    if (sequences.size() > MAX_ATTEMPT_COUNT) {
      throw new IllegalArgumentException(
          sequences.size() + " sequences exceed the limit of " + MAX_ATTEMPT_COUNT);
    }
  }

  public static TraceRequest readFrom(ByteReader reader) {
    return new TraceRequest(
        reader.readList(ByteReader::readVarLong), reader.readVarLong(), reader.readVarLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeList(sequences, (sequence, output) -> output.writeVarLong(sequence))
        .writeVarLong(revision)
        .writeVarLong(latencyNanos);
  }
}

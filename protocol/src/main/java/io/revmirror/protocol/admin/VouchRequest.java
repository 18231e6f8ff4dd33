package io.revmirror.protocol.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import java.util.List;

/**
 * Lets a node take part in a cold start without the members {@code absentIds}.
 *
 * @param timeoutMillis how long after the handshake of its connection the vouch ends
 */
public record VouchRequest(List<Integer> absentIds, long timeoutMillis) implements AdminRequest {
  public static final long DEFAULT_TIMEOUT_MILLIS = 30_000;

  public VouchRequest(List<Integer> absentIds) {
    this(absentIds, DEFAULT_TIMEOUT_MILLIS);
  }

  public static VouchRequest readFrom(ByteReader reader) {
    return new VouchRequest(reader.readList(ByteReader::readVarInt), reader.readVarLong());
  }

  public long getTimeoutNanos() {
    return MILLISECONDS.toNanos(timeoutMillis);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(absentIds, (element, output) -> output.writeVarInt(element));
    writer.writeVarLong(timeoutMillis);
  }
}

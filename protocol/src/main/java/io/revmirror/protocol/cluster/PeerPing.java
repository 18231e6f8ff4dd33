package io.revmirror.protocol.cluster;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * Asks a peer for a {@link PeerPong}, and reports the delays that the sender has measured.
 *
 * @param utilizationPercent how busy the core loop of the sender has been recently
 */
public record PeerPing(List<Delay> delays, int utilizationPercent) implements Message {
  /**
   * The round trip to {@code nodeId}, or for the sender's own id the lag of its disk and log.
   *
   * @param sustainedNanos the delay reached during a third of the last second
   * @param peakNanos the delay reached during 3% of the last four seconds
   * @param lossCount the pings of the last two seconds that waited for a retransmission
   */
  public record Delay(int nodeId, long sustainedNanos, long peakNanos, int lossCount) {}

  public static PeerPing readFrom(ByteReader reader) {
    return new PeerPing(
        reader.readList(
            input ->
                new Delay(
                    input.readVarInt(),
                    input.readVarLong(),
                    input.readVarLong(),
                    input.readVarInt())),
        reader.readVarInt());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeList(
        delays,
        (delay, output) ->
            output
                .writeVarInt(delay.nodeId())
                .writeVarLong(delay.sustainedNanos())
                .writeVarLong(delay.peakNanos())
                .writeVarInt(delay.lossCount()));
    writer.writeVarInt(utilizationPercent);
  }
}

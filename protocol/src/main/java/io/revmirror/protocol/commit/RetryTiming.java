package io.revmirror.protocol.commit;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/**
 * What the leader needs to schedule the retry of an attempt that conflicts.
 *
 * @param bodyMicros how long the body of this attempt ran
 * @param latencyMicros the sender's recent median commit latency, or 0 if it is unknown
 * @param retryWindowMillis how long from now the sender would still start a retry
 * @param acceptsPendingRevision whether a {@link Conflict} may name a revision that has not
 *     committed yet
 */
public record RetryTiming(
    int bodyMicros, int latencyMicros, int retryWindowMillis, boolean acceptsPendingRevision) {
  /** For a sender that has no measurements and no retry deadline. */
  public static final RetryTiming UNKNOWN = new RetryTiming(0, 0, Integer.MAX_VALUE, false);

  public static RetryTiming ofNanos(
      long bodyNanos, long latencyNanos, long retryWindowNanos, boolean acceptsPendingRevision) {
    return new RetryTiming(
        Math.clamp(NANOSECONDS.toMicros(bodyNanos), 0, Integer.MAX_VALUE),
        Math.clamp(NANOSECONDS.toMicros(latencyNanos), 0, Integer.MAX_VALUE),
        Math.clamp(NANOSECONDS.toMillis(retryWindowNanos), 0, Integer.MAX_VALUE),
        acceptsPendingRevision);
  }

  static RetryTiming readFrom(ByteReader reader) {
    return new RetryTiming(
        reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readBoolean());
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeVarInt(bodyMicros)
        .writeVarInt(latencyMicros)
        .writeVarInt(retryWindowMillis)
        .writeBoolean(acceptsPendingRevision);
  }
}

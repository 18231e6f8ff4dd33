package io.revmirror.protocol.admin;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;

/** Percentiles of the time from a commit's arrival until its reply, over the last few seconds. */
public record CommitLatency(long p50Micros, long p99Micros) {
  /** Stands for no recent commit, or for a node without monitoring. */
  public static final CommitLatency NONE = new CommitLatency(0, 0);

  public static CommitLatency readFrom(ByteReader reader) {
    return new CommitLatency(reader.readVarLong(), reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(p50Micros);
    writer.writeVarLong(p99Micros);
  }
}

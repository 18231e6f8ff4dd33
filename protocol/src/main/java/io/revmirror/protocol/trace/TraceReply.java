package io.revmirror.protocol.trace;

import io.revmirror.engine.codec.ByteReader;
import io.revmirror.engine.codec.ByteWriter;
import io.revmirror.protocol.Message;
import java.util.List;

/**
 * A node's part of a transaction.
 *
 * @param spans empty if the node no longer has the timestamps
 * @param activity of the node's process while the transaction ran
 */
public record TraceReply(List<Span> spans, ProcessActivity activity, boolean isWritingCheckpoint)
    implements Message {
  /** The duration of one stage of one attempt. */
  public record Span(TraceStage stage, long durationNanos) {
    private static Span readFrom(ByteReader reader) {
      return new Span(reader.readEnum(TraceStage.values()), reader.readVarLong());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeEnum(stage).writeVarLong(durationNanos);
    }
  }

  public static TraceReply readFrom(ByteReader reader) {
    return new TraceReply(
        reader.readList(Span::readFrom),
        new ProcessActivity(reader.readVarLong(), reader.readVarLong(), reader.readVarLong()),
        reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer
        .writeList(spans, Span::writeTo)
        .writeVarLong(activity.collectorPauseMillis())
        .writeVarLong(activity.compilationMillis())
        .writeVarLong(activity.pageFaultCount())
        .writeBoolean(isWritingCheckpoint);
  }
}

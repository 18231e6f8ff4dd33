package io.revmirror.protocol.trace;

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
  public record Span(TraceStage stage, long durationNanos) {}
}

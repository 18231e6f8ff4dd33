package io.revmirror.server.trace;

import io.revmirror.protocol.trace.TraceReply.Span;
import io.revmirror.protocol.trace.TraceRequest;
import io.revmirror.protocol.trace.TraceStage;
import io.revmirror.server.trace.NodeTimeline.BatchTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** When one connection received commits and sent batches. Confined to its loop. */
public final class ConnectionTimeline {
  private static final int RETAINED_EVENT_COUNT = 128;

  private final TimestampRing receipts = new TimestampRing(RETAINED_EVENT_COUNT);
  private final TimestampRing submissions = new TimestampRing(RETAINED_EVENT_COUNT);
  private final TimestampRing replies = new TimestampRing(RETAINED_EVENT_COUNT);
  private final TimestampRing deliveries = new TimestampRing(RETAINED_EVENT_COUNT);

  /** Records an answered attempt, which reached the core loop at {@code submittedNanos}. */
  public void recordAttempt(
      long sequence, long receivedNanos, long submittedNanos, long repliedNanos) {
    receipts.addEvent(sequence, receivedNanos);
    submissions.addEvent(sequence, submittedNanos);
    replies.addEvent(sequence, repliedNanos);
  }

  /** Records that the stream has been sent through {@code revision}. */
  public void recordDelivery(long revision, long timeNanos) {
    deliveries.addEvent(revision, timeNanos);
  }

  /** Returns this node's stages of the transaction, or none if a timestamp has been overwritten. */
  public List<Span> findSpans(TraceRequest request, BatchTimes batch) {
    return request.sequences().isEmpty()
        ? findStreamSpans(request.revision(), batch)
        : findLeaderSpans(request.sequences(), batch);
  }

  private List<Span> findStreamSpans(long revision, BatchTimes batch) {
    OptionalLong deliveredNanos = deliveries.findTimeOfReaching(revision);
    return deliveredNanos.isEmpty()
        ? List.of()
        : List.of(
            createSpan(TraceStage.SYNC, batch.appendedNanos(), batch.syncedNanos()),
            createSpan(TraceStage.QUORUM_WAIT, batch.syncedNanos(), batch.appliedNanos()),
            createSpan(TraceStage.STREAM_QUEUE, batch.appliedNanos(), deliveredNanos.getAsLong()));
  }

  private List<Span> findLeaderSpans(List<Long> sequences, BatchTimes batch) {
    List<Span> spans = new ArrayList<>();
    for (long sequence : sequences) {
      OptionalLong receivedNanos = receipts.findTime(sequence);
      if (receivedNanos.isEmpty()) {
        return List.of();
      }
      long submittedNanos = submissions.findTime(sequence).orElseThrow();
      spans.add(
          createSpan(TraceStage.LEADER_PREPARATION, receivedNanos.getAsLong(), submittedNanos));
      spans.add(
          sequence == sequences.getLast()
              ? createSpan(TraceStage.LEADER_QUEUE, submittedNanos, batch.appendedNanos())
              : createSpan(
                  TraceStage.LEASE_WAIT, submittedNanos, replies.findTime(sequence).orElseThrow()));
    }
    return spans;
  }

  private static Span createSpan(TraceStage stage, long startNanos, long endNanos) {
    return new Span(stage, Math.max(0, endNanos - startNanos));
  }
}

package io.revmirror.server.service;

import io.revmirror.protocol.Message;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.trace.ProcessActivity;
import io.revmirror.protocol.trace.TraceReply;
import io.revmirror.protocol.trace.TraceRequest;
import io.revmirror.server.consensus.RaftDriver;
import io.revmirror.server.consensus.RaftHandle;
import io.revmirror.server.trace.ConnectionTimeline;
import io.revmirror.server.trace.NodeTimeline;
import java.util.List;
import java.util.function.Consumer;

/** Answers the trace requests of one connection from its timeline and that of the node. */
record TraceResponder(RaftHandle raft, EventLoop connectionLoop, ConnectionTimeline timeline) {
  void answerRequest(TraceRequest request, Consumer<Message> receiver) {
    raft.executeOnCoreLoop(driver -> readNodeTimeline(driver, request, receiver));
  }

  private void readNodeTimeline(
      RaftDriver driver, TraceRequest request, Consumer<Message> receiver) {
    NodeTimeline.BatchTimes batch = driver.getTimeline().findBatchTimes(request.revision());
    ProcessActivity activity = driver.getTimeline().getRecentActivity(request.latencyNanos());
    boolean isWritingCheckpoint = driver.getStorage().isWritingCheckpoint();
    connectionLoop.execute(
        () ->
            receiver.accept(
                new TraceReply(
                    batch == null ? List.of() : timeline.findSpans(request, batch),
                    activity,
                    isWritingCheckpoint)));
  }
}

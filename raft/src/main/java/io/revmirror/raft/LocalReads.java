package io.revmirror.raft;

import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.ReadIndexResponse;
import org.jspecify.annotations.Nullable;

/**
 * This node's linearizable reads that wait for a read index. A result covers all earlier ids, so
 * the state is a few counters. Retrying an id is safe, because every request that carries it was
 * sent after that read began; the nonce rejects responses meant for an earlier process.
 */
final class LocalReads {
  private final long nonce;
  private final Timeouts timeouts;
  private long lastReadId;
  private long sentReadId;
  private long sentNanos;
  private long confirmedReadId;
  private RaftOutput.@Nullable ReadIndex result;

  LocalReads(long nonce, Timeouts timeouts) {
    this.nonce = nonce;
    this.timeouts = timeouts;
  }

  long getNonce() {
    return nonce;
  }

  long addRead() {
    return ++lastReadId;
  }

  /** Returns a request if there are new reads, or unconfirmed ones that are due for a retry. */
  @Nullable ReadIndexRequest pollRequest(long term) {
    if (confirmedReadId == lastReadId
        || (sentReadId == lastReadId && !timeouts.hasHeartbeatIntervalElapsed(sentNanos))) {
      return null;
    }
    sentReadId = lastReadId;
    sentNanos = timeouts.getNowNanos();
    return new ReadIndexRequest(term, nonce, lastReadId);
  }

  void onResponse(ReadIndexResponse response) {
    if (response.nonce() == nonce && response.readId() > confirmedReadId) {
      confirmedReadId = response.readId();
      result = new RaftOutput.ReadIndex(response.readId(), response.index());
    }
  }

  RaftOutput.@Nullable ReadIndex drainResult() {
    RaftOutput.ReadIndex drained = result;
    result = null;
    return drained;
  }
}

package io.revmirror.raft;

import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.ReadIndexResponse;
import java.util.Map;
import java.util.TreeMap;

/**
 * Confirms read requests on the leader, one batch at a time and without leases.
 *
 * <p>A batch takes the commit index and a new heartbeat round when it starts. Once a verified
 * majority has echoed that round, no later leader can have committed anything before the batch
 * started. A request covers its sender's earlier ones, so a batch holds one per node.
 */
final class ReadIndexBatcher {
  private final RaftContext context;
  private final Map<Integer, ReadIndexRequest> waiting = new TreeMap<>();
  private final Map<Integer, ReadIndexRequest> batch = new TreeMap<>();
  private long batchRound;
  private long batchIndex;

  ReadIndexBatcher(RaftContext context) {
    this.context = context;
  }

  void addRequest(int senderId, ReadIndexRequest request) {
    waiting.put(senderId, request);
  }

  boolean canStartBatch() {
    return batch.isEmpty() && !waiting.isEmpty();
  }

  /** Starts a batch; {@code round} must not have been sent yet. */
  void startBatch(long round) {
    batch.putAll(waiting);
    waiting.clear();
    batchRound = round;
    batchIndex = context.log().getCommitIndex();
  }

  /** Answers the batch if a majority of {@code followers} has echoed its round. */
  void confirmBatch(FollowerSet followers) {
    if (batch.isEmpty()
        || followers.getMajorityValue(batchRound, FollowerProgress::getQuorumRound) < batchRound) {
      return;
    }
    batch.forEach(this::sendResponse);
    batch.clear();
  }

  private void sendResponse(int senderId, ReadIndexRequest request) {
    ReadIndexResponse response =
        new ReadIndexResponse(context.getTerm(), request.nonce(), request.readId(), batchIndex);
    if (senderId == context.getNodeId()) {
      context.reads().onResponse(response);
    } else {
      context.outbox().send(senderId, response);
    }
  }
}

package io.revmirror.raft;

import io.revmirror.raft.log.RaftLog;
import io.revmirror.raft.message.ReadIndexRequest;
import io.revmirror.raft.message.ReadIndexResponse;
import java.util.Map;
import java.util.TreeMap;

/**
 * Confirms read requests on the leader, one batch at a time and without leases.
 *
 * <p>A batch takes the last index and a new heartbeat round when it starts. Once a verified
 * majority has echoed that round, no later leader can have committed anything before the batch
 * started. Followers may have applied entries that this leader has yet to commit, so the batch also
 * waits for every entry that a majority may have synced by then. A request covers its sender's
 * earlier ones, so a batch holds one per node.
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
    batchIndex = context.log().getLastIndex();
  }

  /**
   * Answers the batch if a majority of {@code followers} has echoed its round and its index is
   * committed.
   */
  void confirmBatch(FollowerSet followers) {
    if (batch.isEmpty()
        || followers.getMajorityValue(batchRound, FollowerProgress::getQuorumRound) < batchRound) {
      return;
    }
    RaftLog log = context.log();
    // While a membership is uncommitted, a follower may count a majority of the previous one.
    if (log.isMembershipCommitted()) {
      long maxSyncedIndex =
          followers.getMajorityValue(
              log.getDurableIndex(), progress -> progress.getMaxAnnouncedIndex(batchRound));
      batchIndex = Math.min(batchIndex, Math.max(maxSyncedIndex, log.getCommitIndex()));
    }
    if (batchIndex <= log.getCommitIndex()) {
      batch.forEach(this::sendResponse);
      batch.clear();
    }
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

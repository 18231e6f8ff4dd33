package io.revmirror.server.warmup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.revmirror.raft.RaftConfig;
import io.revmirror.raft.RaftNode;
import io.revmirror.raft.RaftOutput;
import io.revmirror.raft.message.OutboundMessage;
import io.revmirror.raft.model.HardState;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogSummary;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.RecoveredState;
import io.revmirror.raft.model.SnapshotMetadata;
import io.revmirror.server.consensus.RaftMessageCodec;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Runs elections and replication among three consensus cores in memory, so that a node's first real
 * election and term need not load and interpret that code. See journal/failover.md.
 */
final class ElectionWarmUp {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);
  private static final int TERM_COUNT = 10;
  private static final int STEPS_PER_TERM = 100;
  private static final long STEP_NANOS = MILLISECONDS.toNanos(2);

  private final List<RaftNode> nodes = NODE_IDS.stream().map(ElectionWarmUp::createNode).toList();
  private long nowNanos;

  /** Returns the end of the first node's log. */
  LogPosition runTerms() {
    int failedId = Member.NONE;
    for (int termIndex = 0; termIndex < TERM_COUNT; termIndex++) {
      for (int step = 0; step < STEPS_PER_TERM; step++) {
        runStep(step < STEPS_PER_TERM / 2 ? failedId : Member.NONE);
      }
      failedId = nodes.getFirst().getLeaderId();
      for (RaftNode node : nodes) {
        node.onPeerDisconnected(failedId);
      }
    }
    return nodes.getFirst().getLastPosition();
  }

  private void runStep(int pausedId) {
    nowNanos += STEP_NANOS;
    for (int id : NODE_IDS) {
      if (id != pausedId) {
        runNode(id);
      }
    }
  }

  private void runNode(int id) {
    RaftNode node = nodes.get(id - 1);
    node.tick(nowNanos);
    node.requestRead();
    if (node.isAcceptingProposals()) {
      node.propose(new byte[1]);
    }
    RaftOutput output = node.drainOutput();
    if (output.write() != null) {
      node.onPersisted(output.write().sequence());
    }
    for (OutboundMessage outbound : output.messages()) {
      byte[] bytes = RaftMessageCodec.encode(outbound.message());
      nodes.get(outbound.recipientId() - 1).onMessage(id, RaftMessageCodec.decode(bytes));
    }
  }

  private static RaftNode createNode(int id) {
    Membership membership =
        Membership.of(
            NODE_IDS.stream()
                .map(memberId -> new Member(memberId, "node" + memberId, true))
                .toList());
    LogPosition base = new LogPosition(1, 1);
    RecoveredState state =
        new RecoveredState(
            new HardState(1, Member.NONE, false),
            new SnapshotMetadata(base, membership),
            new LogSummary(base),
            null);
    return new RaftNode(RaftConfig.createDefault(id, NODE_IDS), state, new SplittableRandom(id), 0);
  }
}

package io.revmirror.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.raft.message.OutboundMessage;
import io.revmirror.raft.message.VoteKind;
import io.revmirror.raft.message.VoteRequest;
import io.revmirror.raft.message.VoteResponse;
import io.revmirror.raft.model.DiskState;
import io.revmirror.raft.model.HardState;
import io.revmirror.raft.model.LogPosition;
import io.revmirror.raft.model.LogSummary;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.raft.model.RecoveredState;
import io.revmirror.raft.model.SnapshotMetadata;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 has rebooted with a log that a {@code vouch} of 0.5.0 continued without node 3. */
class AbandonedLogTest {
  private static final long VOUCHED_TERM = 5_000_000_000L;
  private static final long OWN_INCARNATION = 11;
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3);

  @ParameterizedTest
  @CsvSource({
    // candidateId, termStep, loggedIncarnation, isGranted, isSuperseded
    "3, 1000000000, 99, false, false", // An earlier vouch with a higher term.
    "3, 1000000000,  0, false, false",
    "3, 1000000000, 11, true,  false", // A later vouch that kept this disk's history.
    "3,          1,  0, true,  false", // Admitted in an entry that this node lacks.
    "2, 1000000000, 99, true,  true" // A later vouch on another disk of node 1.
  })
  void logOfAnAbandonedVouchWinsNoVoteAndSupersedesNoDisk(
      int candidateId,
      long termStep,
      long loggedIncarnation,
      boolean isGranted,
      boolean isSuperseded) {
    RaftNode node = startNode();
    LogPosition position = new LogPosition(20, VOUCHED_TERM + termStep);

    node.onMessage(
        candidateId,
        new VoteRequest(position.term(), VoteKind.PRE_VOTE, 1, position, loggedIncarnation));

    assertThat(node.drainOutput().messages())
        .map(OutboundMessage::message)
        .filteredOn(VoteResponse.class::isInstance)
        .map(message -> ((VoteResponse) message).granted())
        .containsExactly(isGranted);
    assertThat(node.getStatus().diskState() == DiskState.DAMAGED).isEqualTo(isSuperseded);
  }

  private static RaftNode startNode() {
    Membership membership =
        Membership.of(NODE_IDS.stream().map(id -> new Member(id, "node-" + id, true)).toList())
            .withIncarnations(Map.of(1, OWN_INCARNATION, 2, 12L));
    LogPosition position = new LogPosition(10, VOUCHED_TERM);
    return new RaftNode(
        RaftConfig.createDefault(1, NODE_IDS),
        new RecoveredState(
            new HardState(VOUCHED_TERM, Member.NONE, false, List.of(OWN_INCARNATION)),
            new SnapshotMetadata(position, membership),
            new LogSummary(position),
            null),
        new SplittableRandom(1),
        0);
  }
}

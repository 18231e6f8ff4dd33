package io.revmirror.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.cluster.PeerPing;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.placement.DelayMatrix.Ranking;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.IntBinaryOperator;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 1 leads. A node's report about itself is its local lag. */
class DelayMatrixTest {
  private static final Ranking NO_SLOW_NODE = new Ranking(Set.of(), Member.NONE, Member.NONE);

  @Test
  void linkNeedsARecentReportFromEitherNode() {
    DelayMatrix reports = new DelayMatrix(10);
    assertThat(reports.hasLink(2, 3, 20)).isFalse();
    reports.setDelays(2, List.of(new PeerPing.Delay(3, 20, 20, 0)));
    assertThat(reports.hasLink(2, 3, 20)).isFalse();

    reports.setDelays(3, List.of(new PeerPing.Delay(2, 19, 100, 0)));
    reports.countTick();
    assertThat(reports.hasLink(2, 3, 20)).isTrue();
    assertThat(reports.hasLink(3, 2, 20)).isTrue();

    reports.countTick();
    assertThat(reports.hasLink(2, 3, 20)).isFalse();
  }

  @Test
  void slowLeaderHasASuccessorEvenIfItMeasuresNoDelay() {
    for (int voterCount : new int[] {3, 4, 5, 7}) {
      assertThat(rankVoters(voterCount, (from, to) -> from != 1 && to == 1 ? 23 : 3))
          .isEqualTo(new Ranking(Set.of(1), 2, 2));
    }
  }

  @Test
  void slowFollowerDoesNotMakeTheLeaderSlow() {
    for (int voterCount : new int[] {3, 4, 5}) {
      assertThat(rankVoters(voterCount, (from, to) -> from == 2 || to == 2 ? 200 : 1))
          .isEqualTo(new Ranking(Set.of(2), Member.NONE, Member.NONE));
    }
  }

  @Test
  void slowNetworkAndBusyLeaderMakeNoNodeSlow() {
    assertThat(rankVoters(5, (from, to) -> from == 1 || to == 1 ? 200 : 100))
        .isEqualTo(NO_SLOW_NODE);
    assertThat(rankVoters(5, (from, to) -> from == 1 || to == 1 ? 6 : 3)).isEqualTo(NO_SLOW_NODE);
    assertThat(rankVoters(5, (from, to) -> from == 1 || to == 1 ? 1.2 : 0.2))
        .isEqualTo(NO_SLOW_NODE);
  }

  @Test
  void moderatelySlowLeaderHasAFasterVoterButNoSuccessor() {
    double[] hostMillis = {0, 5.4, 3.9, 1, 2.2, 1};
    assertThat(rankVoters(5, (from, to) -> hostMillis[from] + hostMillis[to]))
        .isEqualTo(new Ranking(Set.of(), Member.NONE, 3));
    assertThat(rankVoters(5, (from, to) -> (from == 1) != (to == 1) ? 8 : 0.2))
        .isEqualTo(new Ranking(Set.of(), Member.NONE, 2));
    assertThat(rankVoters(5, (from, to) -> from == 1 || to == 1 ? 8 : 0.2))
        .isEqualTo(new Ranking(Set.of(1), Member.NONE, 2));
  }

  @Test
  void oneSlowLinkMakesNoNodeSlow() {
    assertThat(rankVoters(3, (from, to) -> from + to == 3 ? 200 : 1)).isEqualTo(NO_SLOW_NODE);
    assertThat(rankVoters(2, (from, to) -> from + to == 3 ? 200 : 1)).isEqualTo(NO_SLOW_NODE);
  }

  @Test
  void nodeWithASlowDiskIsNoSuccessorButMayRemainTheLeader() {
    assertThat(rankVoters(5, (from, to) -> to == 1 || (from == 2 && to == 2) ? 50 : 1))
        .isEqualTo(new Ranking(Set.of(1, 2), 3, 3));
    assertThat(rankVoters(5, (from, to) -> from == 1 && to == 1 ? 50 : 1))
        .isEqualTo(new Ranking(Set.of(1), Member.NONE, Member.NONE));
  }

  @Test
  void noNodeIsSlowWithoutReports() {
    assertThat(new DelayMatrix(1).rankVoters(createMembership(5), 1)).isEqualTo(NO_SLOW_NODE);
  }

  @Test
  void lossCountsOnlyIfItIsOnEveryQuorumOfTheLeaderAndRareElsewhere() {
    assertThat(findSuccessorByLoss((from, to) -> from != 1 && to == 1 ? 2 : 0)).isEqualTo(2);
    assertThat(findSuccessorByLoss((from, to) -> from != 1 && to == 1 ? 1 : 0))
        .isEqualTo(Member.NONE);
    assertThat(findSuccessorByLoss((from, to) -> from == 2 && to == 1 ? 9 : 0))
        .isEqualTo(Member.NONE);
    assertThat(findSuccessorByLoss((from, to) -> from > to ? 2 : 0)).isEqualTo(Member.NONE);
  }

  @Test
  void nodeWithARecentDiskLagIsNoSuccessor() {
    Ranking ranking =
        rankReports(
            5,
            (from, to) ->
                from == 2 && to == 2
                    ? new PeerPing.Delay(2, 0, 45_000_000, 0)
                    : createDelay(to, to == 1 ? 50 : 1));
    assertThat(ranking).isEqualTo(new Ranking(Set.of(1, 2), 3, 3));
  }

  @Test
  void leaderWithMaxLagHasASuccessorOnlyIfAMajorityDoesNotLag() {
    assertThat(
            IntStream.rangeClosed(0, 5)
                .map(
                    count ->
                        createMatrixWithMaxLag(count).findSuccessorByLag(createMembership(5), 1)))
        .containsExactly(Member.NONE, 2, 3, Member.NONE, Member.NONE, Member.NONE);
  }

  @Test
  void nodeWithMaxLagNeverSucceedsASlowLeader() {
    Ranking ranking = createMatrixWithMaxLag(4).rankVoters(createMembership(5), 5);
    assertThat(ranking).isEqualTo(new Ranking(Set.of(5), Member.NONE, Member.NONE));
  }

  private static int findSuccessorByLoss(IntBinaryOperator lossCounts) {
    return rankReports(
            5, (from, to) -> new PeerPing.Delay(to, 1, 1, lossCounts.applyAsInt(from, to)))
        .successorId();
  }

  private static Ranking rankVoters(int voterCount, ToDoubleBiFunction<Integer, Integer> millis) {
    return rankReports(voterCount, (from, to) -> createDelay(to, millis.applyAsDouble(from, to)));
  }

  private static Ranking rankReports(
      int voterCount, BiFunction<Integer, Integer, PeerPing.Delay> reports) {
    return createMatrix(voterCount, reports).rankVoters(createMembership(voterCount), 1);
  }

  /** Nodes 1 to {@code laggingCount} of five report the maximum lag, and have the fastest links. */
  private static DelayMatrix createMatrixWithMaxLag(int laggingCount) {
    return createMatrix(
        5,
        (from, to) ->
            from.equals(to)
                ? createDelay(to, to <= laggingCount ? 1e6 : 0)
                : createDelay(to, Math.max(from, to) == 5 ? 50 : from + to));
  }

  private static DelayMatrix createMatrix(
      int voterCount, BiFunction<Integer, Integer, PeerPing.Delay> reports) {
    DelayMatrix matrix = new DelayMatrix(10_000_000);
    Membership membership = createMembership(voterCount);
    for (Member reporter : membership.members()) {
      matrix.setDelays(
          reporter.id(),
          IntStream.rangeClosed(1, voterCount)
              .mapToObj(id -> reports.apply(reporter.id(), id))
              .toList());
    }
    return matrix;
  }

  private static PeerPing.Delay createDelay(int nodeId, double millis) {
    return new PeerPing.Delay(nodeId, (long) (1e6 * millis), (long) (2e6 * millis), 0);
  }

  private static Membership createMembership(int voterCount) {
    return Membership.of(
        IntStream.rangeClosed(1, voterCount)
            .mapToObj(id -> new Member(id, "node-" + id, true))
            .toList());
  }
}

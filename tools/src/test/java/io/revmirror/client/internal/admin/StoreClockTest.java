package io.revmirror.client.internal.admin;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.admin.NodeReport;
import io.revmirror.client.internal.revert.StoreClock;
import io.revmirror.protocol.Endpoint;
import io.revmirror.protocol.admin.NodeRole;
import io.revmirror.protocol.cluster.Member;
import io.revmirror.protocol.cluster.Topology;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The clocks differ by whole days, so the time that a test takes does not matter. */
class StoreClockTest {
  private static final Topology THREE_VOTERS = createTopology(3);

  @Test
  void timeIsTheLatestThatAMajorityOfTheVotersHasReached() {
    assertThat(readDay(createReport(1, 9), createReport(2, 5), createReport(3, 1))).isEqualTo(5);
    assertThat(readDay(createReport(1, 9), createReport(2, 5), createSilentReport(3))).isEqualTo(5);
    assertThat(readDay(createReport(1, 9), createSilentReport(2), createReport(3, 1))).isEqualTo(1);
  }

  @Test
  void clockOfANodeThatDoesNotVoteIsIgnored() {
    assertThat(readDay(createReport(1, 9), createReport(2, 5), createReport(4, 9))).isEqualTo(5);
  }

  @Test
  void votersAreThoseOfTheMostCurrentNode() {
    NodeReport lagging =
        StatusChecksTest.createReport(createMember(1, true), createTopology(1), 1, toMillis(9));

    assertThat(readDay(lagging, createReport(2, 5), createReport(3, 1))).isEqualTo(5);
  }

  @Test
  void nodesAreQueriedUntilAMajorityHasAnswered() {
    Queue<ClusterStatus> statuses =
        new ArrayDeque<>(
            List.of(
                new ClusterStatus(
                    List.of(createReport(1, 9), createSilentReport(2), createReport(4, 9))),
                new ClusterStatus(List.of(createReport(1, 5), createReport(2, 5)))));
    StoreClock clock = new StoreClock(statuses::remove);

    assertThatThrownBy(clock::getTime).hasMessageContaining("no majority of the voters");
    Instant firstTime = clock.getTime();
    long startNanos = System.nanoTime();
    long elapsedNanos = System.nanoTime() - startNanos;
    assertThat(clock.getTime()).isAfterOrEqualTo(firstTime.plusNanos(elapsedNanos));
  }

  private static long readDay(NodeReport... reports) {
    return DAYS.between(
        Instant.EPOCH, new StoreClock(() -> new ClusterStatus(List.of(reports))).getTime());
  }

  private static NodeReport createReport(int nodeId, int day) {
    return StatusChecksTest.createReport(
        THREE_VOTERS.findMember(nodeId), THREE_VOTERS, 2, toMillis(day));
  }

  private static NodeReport createSilentReport(int nodeId) {
    return new DefaultNodeReport(
        nodeId, createMember(nodeId, true).endpoint(), NodeRole.UNREACHABLE, "", null);
  }

  /** One more member does not vote. */
  private static Topology createTopology(int voterCount) {
    return new Topology(
        1,
        1,
        IntStream.rangeClosed(1, voterCount + 1)
            .mapToObj(id -> createMember(id, id <= voterCount))
            .toList());
  }

  private static Member createMember(int nodeId, boolean isVoter) {
    return new Member(nodeId, new Endpoint("127.0.0.1", nodeId), isVoter);
  }

  private static long toMillis(int day) {
    return Instant.EPOCH.plus(day, DAYS).toEpochMilli();
  }
}

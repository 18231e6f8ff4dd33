package io.revmirror.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.revmirror.protocol.cluster.PeerHeartbeat;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DigestMonitorTest {
  private static final Membership THREE_VOTERS =
      Membership.of(IntStream.of(1, 2, 3).mapToObj(id -> new Member(id, "", true)).toList());

  private final DigestMonitor monitor = new DigestMonitor(1);

  @Test
  void reportsOneDivergentPeerUntilItAgreesAgain() {
    monitor.restartAt(10, 100);
    assertThat(compareReport(2, 10, 999)).containsExactly(2);
    assertThat(compareReport(3, 10, 100)).containsExactly(2);
    assertThat(compareReport(2, 10, 100)).isEmpty();
  }

  @Test
  void failsWhenAMajorityDiffers() {
    monitor.restartAt(10, 999);
    compareReport(2, 10, 100);
    assertThatThrownBy(() -> compareReport(3, 10, 100)).isInstanceOf(DigestMismatchException.class);
  }

  @Test
  void comparesAReportOnceItsIndexIsApplied() {
    monitor.restartAt(10, 100);
    assertThat(compareReport(2, 11, 999)).isEmpty();
    monitor.recordDigest(11, 110);
    assertThat(compareReport(2, 12, 120)).containsExactly(2);
  }

  @Test
  void ignoresIndexesWithoutARetainedDigest() {
    monitor.restartAt(10, 10);
    assertThat(compareReport(2, 9, 9)).isEmpty();
    IntStream.rangeClosed(11, 20_000).forEach(index -> monitor.recordDigest(index, index));
    IntStream.rangeClosed(11, 20_000)
        .forEach(index -> assertThat(compareReport(2, index, index)).isEmpty());
  }

  private List<Integer> compareReport(int peerId, long appliedIndex, long digest) {
    monitor.onHeartbeat(peerId, new PeerHeartbeat(appliedIndex, digest));
    monitor.compareDigests(THREE_VOTERS);
    return monitor.getDivergentNodeIds();
  }
}

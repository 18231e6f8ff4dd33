package io.revmirror.server.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.revmirror.protocol.cluster.QuotaDetails;
import io.revmirror.protocol.cluster.QuotaStatus;
import io.revmirror.raft.model.Member;
import io.revmirror.raft.model.Membership;
import io.revmirror.server.validation.WriteRestriction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class QuotaRulesTest {
  private static final int ANY_ROW = QuotaStatus.ANY_ROW_BYTES;
  private static final QuotaStatus HEALTHY = new QuotaStatus(50, 100, ANY_ROW, 50, 100, false);
  private static final QuotaStatus LOW_SPACE = new QuotaStatus(50, 100, ANY_ROW, 50, 100, true);

  @Test
  void smallestMemoryQuotaAppliesEvenIfItsNodeLagsOrIsDown() {
    WriteRestriction restriction =
        selectRestriction(3, HEALTHY, HEALTHY, new QuotaStatus(0, 50, ANY_ROW, 0, 100, false));
    assertThat(restriction.maxGrowthBytes()).isZero();
    assertThat(restriction.cause()).contains("memory", "node 3");
  }

  @Test
  void diskQuotaAndFragmentationApplyWhileTheirNodeIsConnected() {
    QuotaStatus full = new QuotaStatus(50, 100, ANY_ROW, 100, 100, false);
    QuotaStatus fragmented = new QuotaStatus(50, 100, 80, 50, 100, false);
    assertThat(selectRestriction(0, HEALTHY, HEALTHY, full).maxGrowthBytes()).isNegative();
    assertThat(selectRestriction(3, HEALTHY, HEALTHY, full)).isEqualTo(WriteRestriction.NONE);
    assertThat(selectRestriction(0, HEALTHY, HEALTHY, fragmented).maxRowBytes()).isEqualTo(80);
    assertThat(selectRestriction(3, HEALTHY, HEALTHY, fragmented)).isEqualTo(WriteRestriction.NONE);
  }

  @Test
  void headroomAboveEachQuotaIsBounded() {
    assertThat(selectRestriction(0, new QuotaStatus(0, 40, ANY_ROW, 0, 100, false)).hasHeadroom())
        .isTrue();
    assertThat(selectRestriction(0, new QuotaStatus(0, 30, ANY_ROW, 0, 100, false)).hasHeadroom())
        .isFalse();
    long quotaBytes = 32L << 30;
    long limitBytes = 33L << 30;
    assertThat(
            selectRestriction(
                    0, new QuotaStatus(0, 100, ANY_ROW, limitBytes - 1, quotaBytes, false))
                .hasHeadroom())
        .isTrue();
    assertThat(
            selectRestriction(0, new QuotaStatus(0, 100, ANY_ROW, limitBytes, quotaBytes, false))
                .hasHeadroom())
        .isFalse();
    assertThat(selectRestriction(0, LOW_SPACE).hasHeadroom()).isFalse();
  }

  @Test
  void diskQuotaHasAReserveUnlessTheMemoryHeadroomIsUsedUp() {
    assertThat(selectRestriction(0, new QuotaStatus(0, 40, ANY_ROW, 200, 100, false)).hasReserve())
        .isTrue();
    assertThat(selectRestriction(0, new QuotaStatus(0, 30, ANY_ROW, 200, 100, false)).hasReserve())
        .isFalse();
  }

  @Test
  void oneFullFileSystemIsToleratedWhileAMajorityHasRoom() {
    assertThat(selectRestriction(0, HEALTHY, HEALTHY, LOW_SPACE)).isEqualTo(WriteRestriction.NONE);
    assertThat(selectRestriction(2, HEALTHY, HEALTHY, LOW_SPACE).cause()).contains("[3]");
    assertThat(selectRestriction(0, LOW_SPACE).allowsGrowth()).isFalse();
    assertThat(selectRestriction(0, HEALTHY, HEALTHY, HEALTHY, LOW_SPACE, LOW_SPACE).cause())
        .contains("[4, 5]");
  }

  @Test
  void limitFromTheFreeSpaceHasHeadroomLikeAQuota() {
    Map<Integer, Long> availableBytes = Map.of(1, 95L, 2, 95L, 3, 95L);
    for (long usedBytes : new long[] {95, 100, 141, 142}) {
      QuotaStatus status = new QuotaStatus(50, 100, ANY_ROW, usedBytes, 100, true);
      WriteRestriction restriction =
          selectRestriction(Set.of(), availableBytes, status, status, status);
      assertThat(restriction.allowsGrowth()).isFalse();
      assertThat(restriction.hasHeadroom()).as("at %d bytes", usedBytes).isEqualTo(usedBytes < 142);
    }
  }

  @Test
  void toleratedFileSystemDoesNotWithdrawTheHeadroom() {
    QuotaStatus full = new QuotaStatus(50, 100, ANY_ROW, 100, 100, false);
    assertThat(selectRestriction(0, full, full, LOW_SPACE).hasHeadroom()).isTrue();
  }

  @Test
  void lowSpaceRefusesNothingWhileAllItsNodesAreDown() {
    QuotaStatus[] statuses = {HEALTHY, HEALTHY, HEALTHY, LOW_SPACE, LOW_SPACE};
    assertThat(selectRestriction(Set.of(4, 5), Map.of(), statuses))
        .isEqualTo(WriteRestriction.NONE);
    assertThat(selectRestriction(5, statuses).allowsGrowth()).isFalse();
  }

  @Test
  void reportStillCountsIfTheDownloadIsLargerOrWouldAlmostFillTheDisk() {
    QuotaStatus report = new QuotaStatus(50, 100, ANY_ROW, 130, 100, true);

    assertThat(QuotaRules.predictStatusAfterDownload(report, 100, 69))
        .isEqualTo(new QuotaStatus(50, 100, ANY_ROW, 69, 100, false));
    assertThat(QuotaRules.predictStatusAfterDownload(report, 100, 70)).isEqualTo(report);
    assertThat(QuotaRules.predictStatusAfterDownload(report, 1000, 131)).isEqualTo(report);
  }

  @Test
  void overdueCheckpointCountsOnlyOnAConnectedNodeWhoseLimitApplies() {
    QuotaStatus full = new QuotaStatus(50, 100, ANY_ROW, 200, 100, false);
    QuotaStatus[] statuses = {full, full, LOW_SPACE, HEALTHY, HEALTHY};
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(
              selectRestriction(Set.of(2), Map.of(), Set.of(nodeId), statuses)
                  .isCheckpointOverdue())
          .as("node %d", nodeId)
          .isEqualTo(nodeId == 1);
    }
  }

  /** Node 1 reports no space for its log, as under version 0.5.0, and the others 7 bytes. */
  @Test
  void leastLogSpaceOfAnAlmostFullDiskLimitsCommits() {
    QuotaStatus full = new QuotaStatus(50, 100, ANY_ROW, 200, 100, true);

    assertThat(selectRestriction(Set.of(), Map.of(1, 100L), full, full).freeDiskBytes())
        .isEqualTo(50);
    assertThat(selectRestriction(Set.of(), Map.of(1, 100L, 2, 100L), full, full).freeDiskBytes())
        .isEqualTo(7);
    assertThat(selectRestriction(Set.of(), Map.of(2, 101L), full, full).freeDiskBytes())
        .isEqualTo(Long.MAX_VALUE);
  }

  private static WriteRestriction selectRestriction(int disconnectedId, QuotaStatus... statuses) {
    return selectRestriction(Set.of(disconnectedId), Map.of(), statuses);
  }

  private static WriteRestriction selectRestriction(
      Set<Integer> disconnectedIds, Map<Integer, Long> availableBytes, QuotaStatus... statuses) {
    return selectRestriction(disconnectedIds, availableBytes, Set.of(), statuses);
  }

  private static WriteRestriction selectRestriction(
      Set<Integer> disconnectedIds,
      Map<Integer, Long> availableBytes,
      Set<Integer> overdueIds,
      QuotaStatus... statuses) {
    SortedMap<Integer, QuotaStatus> reports = new TreeMap<>();
    SortedMap<Integer, Long> memoryQuotas = new TreeMap<>();
    Map<Integer, QuotaDetails> details = new TreeMap<>();
    for (QuotaStatus status : statuses) {
      reports.put(reports.size() + 1, status);
      int nodeId = reports.size();
      memoryQuotas.put(nodeId, status.memoryQuotaBytes());
      if (availableBytes.containsKey(nodeId) || overdueIds.contains(nodeId)) {
        long nodeBytes = availableBytes.getOrDefault(nodeId, Quotas.UNLIMITED_BYTES);
        Long logSpaceBytes = nodeId == 1 ? null : 7L;
        details.put(
            nodeId,
            new QuotaDetails(nodeBytes, List.of(), overdueIds.contains(nodeId), logSpaceBytes));
      }
    }
    Membership membership =
        Membership.of(
            reports.keySet().stream().map(id -> new Member(id, "store:" + id, true)).toList());
    return QuotaRules.selectRestriction(
        50, reports, memoryQuotas, details, membership, id -> !disconnectedIds.contains(id));
  }
}

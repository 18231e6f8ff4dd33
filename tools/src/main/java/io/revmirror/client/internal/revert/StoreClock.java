package io.revmirror.client.internal.revert;

import io.revmirror.client.admin.ClusterStatus;
import io.revmirror.client.internal.Failures;
import io.revmirror.client.internal.admin.DefaultNodeReport;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.admin.NodeStatus;
import io.revmirror.protocol.cluster.Member;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The time by which the store expires rows: the latest that a majority of the voters' clocks have
 * shown. The local wall clock is not used, because one that is ahead would delete a valid row. For
 * one thread at a time.
 */
public final class StoreClock {
  private final Supplier<ClusterStatus> statusQuery;
  private @Nullable Instant reading;
  private long readingNanos;

  public StoreClock(Supplier<ClusterStatus> statusQuery) {
    this.statusQuery = statusQuery;
  }

  /** The first call queries the nodes, and later ones add the elapsed time. */
  public Instant getTime() {
    if (reading == null) {
      reading =
          selectMajorityTime(
              statusQuery.get().nodes().stream()
                  .map(DefaultNodeReport::getStatus)
                  .filter(Objects::nonNull)
                  .toList());
      readingNanos = System.nanoTime();
    }
    return reading.plusNanos(System.nanoTime() - readingNanos);
  }

  private static Instant selectMajorityTime(List<NodeStatus> statuses) {
    List<Integer> voterIds =
        statuses.stream()
            .max(Comparator.comparingLong(status -> status.replica().appliedIndex()))
            .stream()
            .flatMap(status -> status.topology().members().stream())
            .filter(Member::voter)
            .map(Member::id)
            .toList();
    return statuses.stream()
        .filter(status -> voterIds.contains(status.nodeId()))
        .map(status -> Instant.ofEpochMilli(status.timeMillis()))
        .sorted(Comparator.reverseOrder())
        .skip(voterIds.size() / 2)
        .findFirst()
        .orElseThrow(
            () ->
                Failures.fromCode(
                    ErrorCode.NO_QUORUM,
                    "no majority of the voters reported its time, which decides whether a row is due"));
  }
}

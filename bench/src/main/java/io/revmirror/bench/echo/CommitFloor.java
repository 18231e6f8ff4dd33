package io.revmirror.bench.echo;

import io.revmirror.bench.report.Report;
import io.revmirror.bench.system.Timing;
import java.util.List;

/** The medians of the idle round trip to the echo servers and of their disks' sync times. */
public record CommitFloor(long roundTripNanos, long syncNanos) {
  private static final double ROUND_TRIPS_PER_COMMIT = 2.5;

  public static CommitFloor computeMedian(List<CommitFloor> samples) {
    int medianIndex = samples.size() / 2;
    return new CommitFloor(
        samples.stream().mapToLong(CommitFloor::roundTripNanos).sorted().toArray()[medianIndex],
        samples.stream().mapToLong(CommitFloor::syncNanos).sorted().toArray()[medianIndex]);
  }

  public void addToReport(Report report) {
    report.putNumber("round_trip_ms", Timing.toMillis(roundTripNanos));
    report.putNumber("sync_ms", Timing.toMillis(syncNanos));
    report.putNumber(
        "floor_ms",
        ROUND_TRIPS_PER_COMMIT * Timing.toMillis(roundTripNanos) + Timing.toMillis(syncNanos));
  }
}

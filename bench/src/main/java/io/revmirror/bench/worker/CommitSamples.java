package io.revmirror.bench.worker;

import java.util.Map;

/**
 * The timing of every transaction of one series in one worker, as parallel arrays.
 *
 * @param scheduledNanos the scheduled start, as an offset in the phase
 * @param finishedNanos the offset at which the call returned
 * @param revisions the commit's revision, or {@link #FAILED}
 * @param attemptCounts how many times the body ran
 * @param failureCounts the number of measured failures by error code
 */
public record CommitSamples(
    long[] scheduledNanos,
    long[] finishedNanos,
    long[] revisions,
    int[] attemptCounts,
    Map<String, Long> failureCounts) {
  public static final long FAILED = 0;
}

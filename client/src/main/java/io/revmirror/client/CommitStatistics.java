package io.revmirror.client;

import java.time.Duration;

/**
 * The transaction counters of a {@link Client} since it was built.
 *
 * @param commitCount the transactions that committed
 * @param totalCommitTime the sum of their durations, retries included
 * @param conflictCount the attempts that were rejected for a conflict
 * @param failureCount the transactions that ended with a {@link RevmirrorException}
 */
public record CommitStatistics(
    long commitCount, Duration totalCommitTime, long conflictCount, long failureCount) {}

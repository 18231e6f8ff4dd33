package io.revmirror.client;

import java.time.Duration;

/**
 * The state of a {@link ChangeFeed}.
 *
 * @param revision that of its position
 * @param staleness the time since it was last known to have returned every commit, or since it
 *     began
 * @param commitCount the commits that it has returned
 * @param backupCommitCount those of them that it has read from a backup
 */
public record FeedStatistics(
    long revision, Duration staleness, long commitCount, long backupCommitCount) {}

package io.revmirror.client;

import java.time.Duration;

/**
 * The state of a {@link Mirror}, and its counters since it was built.
 *
 * @param state whether it serves reads
 * @param revision the last applied revision, or 0 without a copy
 * @param staleness the time since it was last known to be current, or since it was built
 * @param sourceNodeId the node whose stream it follows, or 0
 * @param reloadCount how many times it discarded its copy; the first load does not count
 * @param digestMismatchCount the reloads that were caused by a difference from the store
 * @param snapshotBytes the compressed snapshot bytes received over the network
 * @param memoryBytes the off-heap memory of the copy
 * @param streamBytes the uncompressed bytes of the changes that it has received and applied
 * @param outOfScopeCount how many reads a partial mirror has refused with {@code OUT_OF_SCOPE}
 * @param staleReadCount how many calls of {@link Mirror#readStale} have returned a result that was
 *     older than the bound of {@code read}
 */
public record MirrorStatistics(
    MirrorState state,
    long revision,
    Duration staleness,
    int sourceNodeId,
    long reloadCount,
    long digestMismatchCount,
    long snapshotBytes,
    long memoryBytes,
    long streamBytes,
    long outOfScopeCount,
    long staleReadCount) {}

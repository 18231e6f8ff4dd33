package io.revmirror.protocol.admin;

/**
 * The leader's view of another member.
 *
 * @param lagEntries the number of log entries that the member has yet to sync
 * @param active whether it has responded recently
 */
public record FollowerProgress(int nodeId, long lagEntries, boolean verified, boolean active) {}

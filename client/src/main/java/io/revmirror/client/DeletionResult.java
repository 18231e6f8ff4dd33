package io.revmirror.client;

/**
 * What {@link Client#deletePrefix} has deleted.
 *
 * @param revision a revision that includes all of those deletions
 * @param deletedCount the number of rows that this call deleted
 */
public record DeletionResult(long revision, long deletedCount) {}

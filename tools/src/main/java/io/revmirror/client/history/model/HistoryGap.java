package io.revmirror.client.history.model;

/**
 * The inclusive range of revisions that the cluster dropped before the backup had read them, or
 * that need a lost file.
 */
public record HistoryGap(long firstRevision, long lastRevision) {}

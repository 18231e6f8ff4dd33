package io.revmirror.client.history;

/** The inclusive range of commits that the cluster dropped before the backup had read them. */
public record HistoryGap(long firstRevision, long lastRevision) {}

package io.revmirror.client.history.model;

/** The inclusive range of commits that the cluster dropped before the backup had read them. */
public record HistoryGap(long firstRevision, long lastRevision) {}

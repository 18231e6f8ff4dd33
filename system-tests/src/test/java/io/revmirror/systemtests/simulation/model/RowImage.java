package io.revmirror.systemtests.simulation.model;

/** A row as a client sees it. */
public record RowImage(
    String key, String json, long createRevision, long modRevision, long version) {}

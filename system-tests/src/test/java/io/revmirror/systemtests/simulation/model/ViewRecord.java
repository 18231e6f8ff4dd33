package io.revmirror.systemtests.simulation.model;

import java.util.Map;

/** The results that one view returned, and the revision that it reported. */
public record ViewRecord(String host, long revision, Map<ItemQuery, Object> results) {}

package io.revmirror.systemtests.simulation.model;

import java.util.List;

/**
 * One run of a transaction body. It also writes a marker row that nothing else touches, so the
 * final content of the store tells whether it committed, and at which revision.
 *
 * @param reads null if it read nothing
 */
public record Attempt(String markerKey, ViewRecord reads, List<ItemWrite> writes) {}

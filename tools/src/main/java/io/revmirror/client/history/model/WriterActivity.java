package io.revmirror.client.history.model;

import java.time.Instant;

/**
 * A period in which one identity wrote without pausing for a minute.
 *
 * @param reason empty unless the selection names an identity or a reason
 * @param firstTime the earliest time of its commits
 * @param lastTime the latest time of its commits
 * @param changeCount the number of rows put or deleted
 */
public record WriterActivity(
    String identity,
    String reason,
    long firstRevision,
    long lastRevision,
    Instant firstTime,
    Instant lastTime,
    long changeCount) {}

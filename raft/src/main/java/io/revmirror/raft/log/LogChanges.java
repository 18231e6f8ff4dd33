package io.revmirror.raft.log;

import io.revmirror.raft.model.LogEntry;
import io.revmirror.raft.model.LogPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes to the log that have not been handed to storage yet.
 *
 * @param resetPosition the new base, if the whole log was discarded
 * @param retainedPosition the last entry kept, if entries that storage has were truncated
 */
public record LogChanges(
    @Nullable LogPosition resetPosition,
    @Nullable LogPosition retainedPosition,
    List<LogEntry> entries) {}

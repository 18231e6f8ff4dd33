package io.revmirror.server.lease;

import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.state.RecentChange;
import java.util.NavigableSet;

/**
 * A transaction whose conflict reply is withheld until it holds its locks.
 *
 * @param arrivalIndex unique among the waiters of one scheduler
 * @param ranges the keys and ranges that it locks
 * @param queuedRange the range in whose queue it waits
 * @param change the change that it conflicted with
 */
record LockWaiter(
    long arrivalIndex,
    long arrivalNanos,
    long sessionId,
    NavigableSet<ReadRange> ranges,
    ReadRange queuedRange,
    RecentChange change,
    ReplyReceiver receiver) {}

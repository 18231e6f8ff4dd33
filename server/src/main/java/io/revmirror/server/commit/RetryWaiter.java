package io.revmirror.server.commit;

import io.revmirror.protocol.commit.ReadRange;
import io.revmirror.server.state.RecentChange;
import java.util.NavigableSet;

/**
 * A transaction whose conflict reply is withheld until its turn.
 *
 * @param arrivalIndex unique among the waiters of one scheduler
 * @param claims the keys and ranges that its turn protects
 * @param queuedClaim the claim in whose queue it waits
 * @param change the change that it conflicted with
 */
record RetryWaiter(
    long arrivalIndex,
    long arrivalNanos,
    long sessionId,
    NavigableSet<ReadRange> claims,
    ReadRange queuedClaim,
    RecentChange change,
    ReplyReceiver receiver) {}

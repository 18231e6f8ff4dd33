package io.revmirror.server.commit;

import java.util.List;

/**
 * A promoted waiter's position in the queues of all its claims.
 *
 * @param sourceQueue the queue that promoted it
 * @param queues one for each claim, in the order of the claims
 */
record Reservation(RetryWaiter waiter, RetryQueue sourceQueue, List<RetryQueue> queues) {}

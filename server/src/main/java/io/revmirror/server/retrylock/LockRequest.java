package io.revmirror.server.retrylock;

import java.util.List;

/**
 * A promoted waiter's position in the queues of all its ranges.
 *
 * @param queues one for each range, in the order of the ranges
 */
record LockRequest(LockWaiter waiter, List<LockQueue> queues) {}

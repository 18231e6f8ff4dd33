# Closing a client that was still connecting leaked direct memory.

A model testing client churn found it: 2.8 MB after 2,329 closes, with Netty's leak report in the application's log.

**Cause.** The `Hello` of a dialing connection waited in a pooled buffer. Only a task of the event loop released it, and that loop had stopped.

**Fix.** Until its first flush, a connection queues frames in heap buffers, which the garbage collector frees.

**Test.** `OutboundQueueTest.abandonedQueuesHoldNoDirectMemory`.

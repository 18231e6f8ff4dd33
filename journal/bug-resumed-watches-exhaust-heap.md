# Watches and subscribers that resumed from the log each held their own copy of it, and exhausted the heap of one node after another.

A model that stress-tested the nodes found it. 6,000 etcd watch streams lost their node to a restart after 100 MB of commits. They resumed on
the next node, which exited with `OutOfMemoryError`, and then on the third.

Cause: each `Subscription` read and decoded its own log extent, with no bound on how many did so at once, and kept it while its subscriber
was stalled. Native subscribers share that class. A stalled etcd stream also kept its own copy of the batch that it was sending.

Fix: `ExtentCache` holds the extents of all subscriptions in 16 MiB. Subscriptions at one revision share a read. Two reads run at a time, and
others wait while the cache is pinned. A subscriber that is not writable pins nothing. An etcd stream keeps only the id of its batch, and
subscribes again if `ChangedRows.Cache` has evicted it.

Cost: up to 16 MiB of heap stays in use after a replay, and a stalled subscriber may cause a second read of an extent. The cache has its own
bound instead of a charge to `MemoryBudget`, where a replay could have canceled the responses of other clients.

Each stream still examines every batch. In one run on three busy shared cores, with a heap of 768 MiB, 6,000 streams replayed 100 MB in 163 s. Puts took at most
0.5 s meanwhile, a live watcher kept receiving them, and no stream was ended.

Test: `LogReplayMemoryTest`. Both cases fail without the fix.

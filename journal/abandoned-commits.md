# Abandoned commits

## Problem

A relay held the commits of an import until it failed and printed a resume line. The resumed import wrote "granted" and then
"revoked" to one key. The relay then delivered the old commit, and the key said "granted" again.

## Options

Compared by reasoning. Only the last was built.

| Option | Outcome |
|---|---|
| Resolve the unknown commits before printing a resume line | Waits without a bound during a partition, and a killed process cannot do it |
| Print a token that the resumed run fences | A rerun after SIGKILL has no token, and users can omit it |
| Fence all bulk commits in flight when a job starts | Frequent short jobs starve a long one; a later single `put` is unprotected |
| A deadline in each request | A rerun within the deadline is unprotected |
| Validate the written keys as if they had been read | Chosen |

The commit carries its own fence: it conflicts with any change after a revision that its sender knew. A running writer retries
and a dead one cannot. That needs no protocol change, no token and no wait. It costs each key twice on the wire and a
conflict-window lookup for each row; the effect on throughput is not measured here. A commit that fails three attempts is
halved, which isolates a hot row. Ordinary blind writes do not validate by default, because they must not conflict on hot rows.

Creating and deleting a row in one commit is no change, so it would fence nothing. `BulkWriter` puts the two in separate commits.

The first version hung the simulation: the first commit of a job opens a view, and the simulated executor could not block.
Its tasks now run on simulated threads.

## Forwarded etcd writes

They have no id, and blind writes to a hot key must not conflict, so they got the deadline. Each forwarded request echoes a reading
of the leader's clock, which the leader accepts for 2 s in the same term. The forwarding node reports an unknown outcome
only after that time, or once a later term has a leader, so a failover does not wait for it. The first write after 2 idle
seconds costs one more round trip. The check is made on arrival, so it does not cover time in the leader's admission queue.

## Prefix deletion

Scanning keys into a `BulkWriter` would pipeline, but would count rows that another writer deleted first. Serial transactions
that read what they delete give an exact count and the same fence, and one commit in flight paces them.

# Followers learn of commits from each other

## Problem

A mirror sees its commit after five one-way trips: to the leader, to the followers, back to the leader, the commit
notification, and the stream frame. On VMs with a 3 ms round trip each costs 1.5 ms, and the hot keys take one
read-modify-write for each such latency.

## Options

| Option | Verdict |
|---|---|
| Voters announce each sync to all followers, which apply the commit rule themselves | Chosen. Four trips. With five nodes a batch takes 24 messages between nodes instead of 12; the leader's share is unchanged. |
| Stream uncommitted batches, which mirrors hold until the leader confirms them | Rejected on paper: the same gain, but one more leader packet and mirror wake-up for each transaction. |

A `SyncNotice` carries the sender's incarnation, and counts only if the receiver's membership names it. Learners and recovering
nodes send none. The leader's notification remains as a fallback, at most once in a 10 ms tick, for a follower that hears no peers.

By itself it took the median from 10.9 to 9.6 ms and p99 from 46 to 36 ms ([method](latency-breakdown.md)). It was not timed alone on one machine.

## The leader is no longer the first to know

Validation, resolution and etcd writes work on the leader's pending state, which includes every proposal, and wait for a
batch of their own. Only ReadIndex relied on the leader's commit index being the highest.

| Read index | Verdict |
|---|---|
| The commit index | Wrong now: a follower may have streamed a later entry. |
| The last index, answered at once | The prototype. That entry may never commit. After a leader change on an idle store, the read and all behind it would wait until they time out. |
| The last index, answered once it commits | Right, but one write to a majority of stalled disks would block all probes, and after 2 s all default reads. |
| The highest index that a majority may have synced, answered once it commits | Chosen. Each heartbeat response bounds what its sender has announced; a silent follower counts as having everything. |

The acknowledged index is no such bound: it restarts at 0 with the process, while the notices sent before the restart still
count. Responses therefore carry `storedIndex`.

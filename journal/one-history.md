# A process stays in one history

## Problem

In 0.5.0 a running mirror served a grant again after it had seen its deletion, with no error, in three ways:

| The store returned as | Why the client followed |
|---|---|
| All disks rolled back, under the same cluster id | It checked only that the term and the revision had passed its own. |
| A restore of an earlier backup | It followed a restored id by design, through `RestoreDetector`'s heuristics. |
| Another cluster at its addresses | It followed any majority of its endpoints once no own node answered. |

`vouch` added a fourth way, and the client's defence against it (vouch terms, lost floors, late replies) took three checks in each read.

## How to identify a history

The options were compared by case analysis.

| Option | Fails on |
|---|---|
| Term and revision, as in 0.5.0 | A rollback repeats both. |
| The history hash at the highest seen revision, which was the plan | A node has hashes only at batch boundaries of its retained log. After a compaction or a snapshot install, it must either accept a fork or refuse every client that was merely cut off. A commit's reply, a resolution and a remote read carry no hash, and their revision may lie inside a batch. |
| An epoch id derived from the term and its first batch | Each node derives it, so nodes that start from checkpoints of 0.5.0 disagree. Two forks can also begin with the same etcd put. |
| An epoch entry at each election | It costs a log entry before the first commit, and elections without commits use up the list. |
| Chosen: a random id in the metadata of each term's first batch with commits | A process that misses over 1,024 such terms cannot be confirmed, and is refused. |

Copies of a store diverge only at an election, so the list of `(id, afterRevision)` identifies every commit. It is replicated state, and so survives a compaction.
It costs 9 bytes in one batch for each term, and about 14 bytes for each epoch in a `Welcome`. A recovery appends an epoch and names its predecessor, so one rule covers it too.
That rule is also exact for the unconfirmed tail, where 0.5.0 refused processes whose commit had been kept.

**The client must know the epoch of each revision that it receives.** Pushing the list as the topology is pushed is not enough: a client loop can send a revision of the new epoch first.
If all nodes then lose power, the client attributes that revision to the previous epoch, and refuses the intact store. So `HistoryAnnouncingConnection` checks before every message, with no change to any of them.

## What counts as seen

Counting only what the application has read would let an unread mirror reload after a loss, as in 0.5.0. But readers raise that revision concurrently with the loop's decision, which is what
needed the checks in each read. Two bugs came from it: a reply that arrived after another client had read the kept history, and a half-open link that let a read hide the loss.

So a revision counts once an event loop has received it, under one lock for the process, before any thread can reach its data. A read has no check. A late reply from a lost history is dropped,
and its id is resolved in the current one. The price: a mirror that applied a lost commit is refused even if nobody read it.

## When to report it

- Only a quorum read gives a verdict. A lagging node's list is a prefix, and a deposed leader cannot answer such a read.
- The verdict belongs to a connection, not a term. A sole voter that is rolled back returns in the very term that the client had accepted.
- `HISTORY_MISMATCH` needs 2 s without a leader of the process's own history, and ends when one returns. Refusing for good was rejected: one stray copy would stop the clients of the real cluster.
- 0.5.0 kept the retryable `NO_QUORUM` for a store that is behind, because a former host looks the same. Retrying hid the loss from operators, and the message called healthy nodes "ignored" during each election.
- State is kept for each cluster id, so a new client of the same JVM can use a restore or another test cluster. A successor checks and closes the state of its predecessors.

Following a restore could not be made safe. One attempt in 0.5.0 moved a mirror to a staging copy on two former hosts during an outage of 5 s, and every remaining case looked exactly like that copy.

## Evidence

| Check | Result |
|---|---|
| `OneHistoryTest`, 10 cases | On 0.5.0, five return data of the other history and one has the wrong error; the four controls pass on both |
| `bin/simulate --seeds 100`, with `Leadership.startEpochIfFirst` disabled | 24 seeds violate `P12OneHistory`; none does with it |
| `ProcessHistoryTest`, 9,000 random steps on trees of forks | A revision is accepted exactly if its commits agree with the seen ones |
| `bin/simulate --first-seed 1000 --seeds 1500` | No failure, and so no mismatch reported for an intact store |
| `bench reads --contenders MIRROR --records 200000 --seconds 0.7`, alternately, on 4 CPUs of an overloaded machine | A uniform get took 516, 572 and 621 ns in 0.5.0, and 524, 535 and 568 ns afterward. The noise exceeds any difference. |

A wrong guess: `ClientIdentityTest` reported a mismatch for an intact store. Its interceptor had rebuilt the `Welcome` without the list, which claims that a revision precedes the first epoch.

## Limits

A client of 0.5.0 follows a recovery that lost commits, as it follows a restore. No node can prevent that: the client dials without a cluster id and then starts a new floor,
so it sends what a restarted one sends. Refusing all such clients would keep the store down, after a disaster, until each application is rebuilt. It then holds the same rows as after the restart that 0.6.0 asks for.

A cluster has no epochs until every node runs 0.6.0; until then only a store that is behind is detected. Restoring the memory of all VMs continues an epoch twice.
Until 0.7.0, [a rejection](bug-read-goes-back-after-rejection.md) did not count as seen, and [a restart forgot everything](bug-restarted-mirror-serves-deleted-row.md).

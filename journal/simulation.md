# Simulating the whole system

## Problem

The consensus core has its own simulation, but most guarantees depend on code around it: the log,
the commit pipeline, streams, probes and the client's retries. A fault test on real processes gets
through about one fault a second and cannot repeat a failure.

## Decisions

**How the checker learns what committed.**

| Option | Verdict |
|---|---|
| Read the nodes' logs or tap the stream | Trusts the product's own record and decoder. |
| Resolve every transaction id at the end | Trusts P2, and acknowledged ids expire with compaction. |
| Each attempt also writes its own marker row | Chosen. The final `modRevision` of the marker is the commit's revision, so the model is built from client requests alone. |

**How blocking calls run.** `StoreClient` reads and `BulkWriter` block.

| Option | Verdict |
|---|---|
| Use only the asynchronous API | Leaves out direct reads, bulk jobs and the calls that most applications make. |
| Real threads in lockstep | An unpark in the middle of a task starts a race. |
| A nested event loop inside each wait | Needs a hook in the product, and calls could end only in reverse order. |
| Virtual threads carried by the simulation's thread | Chosen. No product change; it needs one non-public JDK constructor. |

**Network.** Connections behave as TCP does: a blocked link delays frames, and only a reset or a
crash loses them. A power loss leaves the other side half-open. That choice found bug 3 below.

**Cost.** A seed takes 0.16 to 0.22 s of CPU, compilation included, in runs of about 3,000 seeds on
a loaded machine. It has about 35 faults, 200 commits and 430 reads. The profile is flat; the event
queue is the largest item, at 12%.

## Bugs found in the product

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | `NullPointerException` on the client's loop, about 1 seed in 1,000 | A probe queued before `close` used a link that had since closed. | Closing forgets the links. The first fix missed the interval between the closed flag and the close handler; 1 seed in 3,245 found that. |
| 2 | A node exits at every start, about 1 seed in 400; after a total power loss the cluster waits for it | Bit flips in both `identity` and `hard-state` left data with no owner, which the node refused to open. | The files are quarantined and the node recovers from its peers. |
| 3 | A direct client refuses every write with `NO_QUORUM` although the cluster is healthy, 2 seeds in 3,312 | After a total power loss its connections were half-open. It knew no leader, so it sent nothing, and so never noticed. | It sends keepalives while it knows no leader. Found at the same time outside the simulation. |

## Defects of the simulation itself

| Symptom | Cause | Correction |
|---|---|---|
| "cannot start: No space left on device" | A start that failed on an injected disk fault failed the run. | The supervisor retries, as it does after an exit. The node must still become ready. |
| No progress, with no reachable node | Every node that a client knew had been replaced while it was cut off. No client can recover from that. | One founding member is always kept. |
| P1 violated by a forwarded write | The markers were read while that write was still in flight. | They are read last, after the idle phase. |
| A seed failed on 6 cores and passed on 8 | The loader pool of a mirror is sized by the core count. | Simulated pools have one thread or four. |

## Can the checks fail?

Each defect below was planted in a copy of one class, and seeds 0 to 99 were run.

| Planted defect | Failed seeds | Reported as |
|---|---|---|
| Acknowledge without a log sync | 24 | No progress; a revision above the store's |
| Skip an index removal on update | 99 | The engine's own checks, the digest, `verify` |
| Skip range validation | 99 | P3, P4 |
| Answer a probe from local state | 72 | P7; a revision above the store's |
| Confirm a read on the leader without a heartbeat round | 2 | P7; a revision above the store's |
| Vote from an old disk | 0, then 10 | P1; a revision above the store's; the digest |
| No staleness check after the read callback | 75 | P8 |
| Do not wait for an own commit | 99 | P6 |
| A fresh read sends no probe | 84 | P5, P6, P7 |
| A direct read does not raise the process's floor | 54 | P5 |
| Resolve without a fence | 12 | P2, P9 |
| Report a lost reply as a refusal | 6 | P9 |

Wrong guess: we expected independent random faults to expose a vote from an old disk. They did not,
because it takes four steps in order: isolate a minority, commit, roll back one of the others, and
isolate the rest. That sequence is now a fault type of its own.

## Coverage

JaCoCo over 358 seeds: 96% of the lines of `raft`, 90% of `server` and 79% of `client`, counting the
classes that the simulation links. The largest gaps are typed JSON values, a transaction's reads of
its own writes, roles, row history, restore, and a mirror's reaction to a replaced cluster.

## The long run

Seeds 0 to 100,799 ran at commit `756997f` on twelve 8-core virtual machines. None failed.

## Why the storage tests keep their own network

`TestNetwork` and `TestScheduler` in the server's tests resemble the simulator's classes, and were not merged with them. Those
tests need what the simulator lacks: one thread paused by name, an uplink with a byte rate, corrupted chunks, and no random
latency. Sharing would add those to the simulator and move its 1,200 lines into a test library below `server`, to save about 350.

## Failures during 0.3.0

[audit.md](audit.md) has fault seed 3004 and simulation seed 3003230, [identity.md](identity.md) seed 513, and [slow-followers.md](slow-followers.md) seed 57, which
[delay-measurement.md](delay-measurement.md) explains. The others, with two of tests outside the simulation:

| Failure | Cause | Fix |
|---|---|---|
| The simulation reported `DIGEST_MISMATCH` after 6e95d77 | The digests of `applyBatches` still included a dropped or failed index, so replicas that grouped batches differently disagreed. | 938375c0 |
| Seed 1368, and a cold start that hung in seed 20099 | `PeerLink.isUnused` ignored pending connections, so a node never answered a leader that its log did not list yet. | 403f34b4 |
| `TransactionTraceTest` found no time in the stream queue, once | A client loop sent a batch before the core loop had recorded its apply time. | 465b72f1 |
| The `former-founder` reproduction ended with a set-up error, once | **Unknown.** Later runs passed, which does not explain it. | None |

# Consensus: our own Raft core

## Problem

The store needs consensus that keeps a node with an old disk from voting, fails over within 0.5 s of a kill, moves 3 GB
snapshots, and runs under a deterministic simulator.

## Options

A short trial before any code was written ran three libraries with five nodes on one shared 16-core machine. Latency
differences under 2x were noise.

| Option | p50 at 6,000 items/s | Kill to next write | Can be simulated | Stops an old disk from voting |
|---|---|---|---|---|
| Ratis 3.3.1, tuned | 3.5 ms | 489-613 ms | no | no |
| SOFAJRaft 1.4.1 | 3.9 ms | 389-1,057 ms | no | no |
| MicroRaft 0.9 | 2.0 ms | 2.6 s; 328-459 ms with a clock run ten times fast | yes | no |

Throughput decided nothing. MicroRaft fitted best, but needed four workarounds that each touch safety: the fast clock,
snapshots outside the library, a vote filter in the transport, and re-adding wiped followers. We wrote the core, on the
condition that it is simulated from the start. [rejoin-rule.md](rejoin-rule.md) covers the part that is not standard Raft.

## Decisions inside the core

These were decided by argument, not measurement.

- **One request type** carries entries, heartbeats, probes, commit notifications and the demand for a snapshot. A heartbeat
  names the last entry sent, so it also detects loss, and no retransmission timer or snapshot state exists on the leader.
- **Only votes wait for the disk.** Acknowledgements are cumulative and report the synced index, so heartbeats and reads are
  answered during a slow sync. A candidate asks for votes while its own is syncing, which saves one sync per election.
- **Entries are applied before the local sync.** A node with a stalled disk keeps its mirrors fresh until its window is full.
  The price is that a checkpoint can be ahead of the log after a crash; the core then resets the log.
- **A follower never assumes that its committed prefix matches the leader's.** Snapshots come from any node, so a follower of
  a deposed leader can hold newer commits, and acknowledging by index alone would let that leader commit.
- **Reads never fail in the core.** A result covers all earlier read ids, so retries across leaders need constant memory.
- **The clock advances at most 100 ms per tick.** A longer election timeout would also tolerate a busy machine, but would
  break the 1 s target. With the cap, a 400 ms pause of the leader and a 5 s pause of all nodes cause no election.
- **Followers campaign in id order**, because four random draws from a short range often fall into the same 10 ms tick.
  Retries are random. A follower that is replaying its log goes last.

## Failover

Simulated time from the fault to the next commit: five nodes, 1 ms links and syncs, 100 seeds. It excludes the time that a
client needs to find the new leader.

| Fault of the leader | Minimum / median / maximum, ms |
|---|---|
| Killed, connections closed | 49 / 56 / 64 |
| Paused | 465 / 506 / 513 |
| Isolated | 470 / 506 / 513 |
| Can send but not receive | 688 / 729 / 742 |

The last case is why a resigning leader tells its followers. They would otherwise add 450 ms to its 675 ms.

## Failures

| Found by | Symptom | Cause and fix |
|---|---|---|
| Simulation, seed 46611 | Committed entries lost | See [rejoin-rule.md](rejoin-rule.md) |
| Scenario | 505 ms after a kill | A request still in flight restarted the timeout after the disconnect. Requests in the next 25 ms no longer do: 56 ms. |
| Scenario | No leader after 47 terms with 3 s syncs | The back-off stopped at 1.8 s. It now grows to 16 election timeouts. |
| Reading the driver | The safe-to-stop check passed for 400 ms after another node had stopped | The leader ignored disconnects. |
| Simulation, 317 of the first 5,000 seeds | Different entries at index 1 | The harness gave each founder its own copy of the payload, and the invariant compares by identity. They now share one; the invariant is unchanged. |

## Can the tests fail?

Each fault was planted by itself in a copy of the source. The simulation column counts failures in 4,000 runs.

| Planted fault | Simulation | Caught by a scenario |
|---|---|---|
| Acknowledge before the sync | 3,729 | yes |
| Vote before the sync | 3,714 | yes |
| Leader counts its unsynced entries | 3,333 | yes |
| Commit an earlier term's entry by counting | 2,844 | yes |
| Read without a quorum | 311 | yes |
| Read before the term's first commit | 3,287 | yes |
| Accept a read response meant for an earlier process | 81 | yes |
| Count a truncated write as durable | 29 | no |
| Change the membership before the term's first commit | 0 | yes |
| Trust a disk that is behind its marker | 102, then 98 | yes |
| Count a recovering node's acknowledgements | 0, then 2,249 | yes |
| Admit before the barrier commits | 1, then 1 | yes |
| Accept another incarnation's admission | 0, then 171 | yes |
| Cold start by a majority | 600, then 644 | yes |
| Cold start ignores the configuration | 13, then 10 | yes |
| Cold-start votes not bound to incarnations | 0, then 0 | yes |
| Ignore the vote nonce | 0, then 0 | yes |
| An uncommitted removal excuses a voter (the bug of seed 46611) | 0 | yes |
| No interim marker (costs availability only) | 0 | yes |

We expected random faults to exercise the rejoin rule well. They do not: a mistake there needs several further coincidences
before state diverges. The second figures are after adding `VerifiedNodesAreCurrent` and `VerifiedQuorums`, which check the
rule's own claims. The rows that stay near zero rest on the scenarios and, for the barrier and the cold-start votes, the model.

The final core passed seeds 0 to 99,999 of both simulations. A run has 600 steps.

## An election storm on an overloaded machine

The fault test, on a machine with about three runnable threads per core, showed terms 9 to 14 within 6 s and no fault active.
Each new leader was silent for 0.5 to 1 s right after its election, presumably loading classes and taking the backlog, and was
deposed. The back-off never grew, because hearing any leader reset it.

The leader and quorum timeouts now double, up to 4 times, while each leader lasts less than 10 election timeouts. Vote timeouts
and the election on a closed connection are unchanged, and so is the failover of a leader that has been stable. In a scenario
where every new leader pauses for 1.2 s, 20 s brought 36 terms before the change and at most 4 after it. The cost: a third leader
that fails silently within 4.5 s of its election is replaced after 0.9 s or more. The 100,000 seeds above predate this change.

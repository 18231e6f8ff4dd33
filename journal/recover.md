# `recover` founds a new cluster on the most current log

## Problem

In 0.5.0, `vouch` let the remaining nodes elect a leader under the old cluster id. One id could then have two histories, and each component had to detect that by itself. Models that tested it found these faults:

| Fault after a vouch | Cause | Today |
|---|---|---|
| New commits took the revisions of lost ones | The leader continued at the end of its log | A batch skips to the time in microseconds, and empties the conflict window |
| A barrier or `readAtLeast` confirmed a lost revision | After the skip, the store is above each of them | The state keeps the skipped ranges, and backups carry them |
| An abandoned put was committed at the revision of a lost revocation, and counted as that | The end of a log may be uncommitted, but cannot be dropped, because it may be saved | Without an intact majority, a revision of this *tail* is refused as a minimum, a barrier and an outcome |
| A guard on a lost commit's revision matched the abandoned put, also after a restore | A guard is only a number | The rows of the tail are renumbered |
| An etcd watcher kept lost commits | Reads were served between the election and the skip | The skip precedes the first election, and compacts the etcd history |
| A returning absent node served lost commits, or stopped the others with the higher term of an earlier vouch | It had the same cluster id | Peers refuse it, and it exits |
| A vouch that had timed out took effect hours later | Nodes kept it as a pending permission | A request moves a node at once or not at all |
| Processes that had seen a lost commit continued, and others were refused for a kept one | Terms and revisions do not identify a history | [Epochs](one-history.md) |

## What the new cluster starts from

The options were compared by case analysis; only the chosen one was built.

| Option | Against it |
|---|---|
| A checkpoint of the most current log, installed as `restore` does, which was the plan | It drops the history. Acknowledged transaction ids resolve only by a search of the log, so they would expire. Every mirror would reload, and every watch and continuous backup would break, although the usual recovery loses nothing. |
| A copy of the source's files on every node | A file transfer protocol, and up to 1 GiB of log for each node |
| Chosen: each node keeps its log if that is a prefix of the source's | Files of the predecessor stay valid in the directory |

Two logs that end in the same term, and name the same incarnations, are prefixes of one leader's. So the test needs no comparison of entries. Any other node moves its files aside, because they may hold the only copy of a commit, and starts empty.
The source appends a skipping batch and the new membership, and Raft replicates the rest as usual.

## Why it is safe to interrupt and to race

- A node moves by one atomic write, and only if its process and its log are those of the plan. The first election needs every remaining node. So the new cluster starts only if none of them has acknowledged anything since.
- The source moves last. Until then no log has changed, and a later run may plan again, also without a node that was lost meanwhile.
- The id is a hash of the source's state and of a random number of its process. Concurrent runs thus do the same work without coordination. A hash of the state alone was rejected: two recoveries from one disk image would share an id.
- Once all nodes have moved, a run only waits. Otherwise its repetition would race with the election.
- No node votes for a log without the founding membership. If the source loses its disk first, the others would elect a log that skips nothing.

A persistent "prepare" phase that freezes the old cluster was rejected. It needs an undo, and a killed command would block a cluster that can still resume by itself.
The price: if the old cluster resumes during a run, a node that has already moved must be emptied. The command names it.

A majority need not remain, unlike with `vouch`, where operators started empty nodes only to satisfy that rule. Both the command and each node refuse if they reach an absent node.

**Wrong guesses.**

- Clearing `damaged` was to make an empty majority elect the source. But an empty founder replicated the old memberships, found its former incarnation there, and marked itself superseded, so the leader was never confirmed.
  Logs below the founding term now supersede no disk. The two founding entries have different terms, so that a log of that term has both.
- The node restarted as soon as its storage had closed. On real sockets the listener closes on another thread, and two recoveries of the first test run found the port taken. The simulation closes it at once.
- The command first trusted any node that answered. With the intended cluster down and one wrong endpoint, it would have recovered a foreign cluster. An existing test of `vouch` showed that.
- A node stopped as soon as any peer named its cluster as a predecessor. A model testing real processes started one node on a recovered *copy*, which stopped the healthy original for good.
  A node now stops only if the successor has a leader and has removed it. A copy that was recovered as a sole voter still looks exactly like that, so the message says how to undo the stop.

## Renumbering

0.5.0 renumbered a row when a guard first compared it. That put an exception and a retry into each commit path, and had two bugs of its own: it preceded the admission check, and could exceed the commit limit.

| Option | Against it |
|---|---|
| Refuse each guard on an ambiguous revision | Tried in 0.5.0: a compare-and-swap loop on such a row never ends |
| The source writes the puts from its log's tail | Stores and backups that were vouched under 0.5.0 would need a second mechanism |
| Only without an intact majority, as in 0.5.0 | A rolled-back disk counts as intact, and a guard then matched an abandoned put |
| Count entries on a majority of the disks as committed, to shorten the tail | Wrong if one of those disks was rolled back and then copied the entry from a deposed leader |
| Chosen: the leader scans the rows before it accepts commits | Each node of such a store scans its rows once after each start, in the background |

The new revisions [keep the order of the old ones](bug-renumbering-merges-revisions.md). The scan stores nothing, so a new leader simply continues it. A renumbering keeps `version`: a lower one would match an earlier write, and a higher one a lost commit.
The unsynced file `commit-hint` shortens the tail from the last checkpoint to about a second.

## Measurements

`journal/drivers/time-recovery COMMAND ROW_COUNT BASE_PORT`. Five nodes with TLS are killed and lose their markers, and four return. The nodes, the mirror and the command shared 4 cores of a busy machine with 32.
Times include the start of the command's JVM. Each row is one run, in which the mirror continued and all rows were present.

| Rows | Case | Renumbered rows | Load average | `recover` | First commit of the mirror |
|---|---|---|---|---|---|
| 1,000 | | 1 | 63 | 4.4 s | 4.5 s |
| 1,000,000 | | 17 | 33 | 5.6 s | 5.6 s |
| 1,000,000 | `--lose-hints` | 134,659 | 60 | 9.3 s | 9.4 s |
| 1,000,000 | `--empty-disks 2` | 74 | 70 | 9.9 s | 10.0 s |

The nodes were idle for 30 s after their start. Without that pause, their warm-up took the 4 cores, and the command's JVM needed 8 s to start: 10.3 and 11.0 s for 1,000 rows, of which the recovery took 3 s.

## Limits

Two histories can leave the same disks, so these have no fix. Each has an expected failure in `RecoveredTailTest` or `EtcdAmbiguousRevisionTest`.

- A leader stops with a put at the end of its log. Either its followers saved it, or they later resolved it as "not committed". Once their disks are destroyed nothing tells which, so the put takes effect, and its id gives `OUTCOME_EXPIRED`.
- If one of those followers is absent and the other is rolled back, the disks equal those after a plain power loss. The recovery must then confirm the put's revision and id, which a lost commit had too. A guard on it fails, and a process that saw the lost commit is refused.
- Later writes give a row the `version` of its lost commits. The lost keys are unknown, so only a jump of every version could prevent it, and `version` would no longer count writes.

If every clock is behind an earlier recovery or restore that no remaining disk knows, the revisions of that history can be reused; `--above-revision` prevents it.
Absent nodes that are a majority, never rebooted, and cannot reach the new cluster can still elect a leader of the old one. Only the operator can keep them stopped.

The Python drivers named here are in commit 0aaf42b1: `git restore --source 0aaf42b1 journal/drivers` restores them.

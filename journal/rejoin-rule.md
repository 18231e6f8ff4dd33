# The rejoin rule

## Problem

A commit must survive a minority of nodes returning with an old or empty disk. In plain Raft it does not. Nodes 1 and 3
commit an entry, node 3 is rolled back, and it then elects node 2, which never had the entry. The model finds a violation in
7 steps. [docs/consensus.md](../docs/consensus.md) states the rule that we use.

## Options

| Option | Verdict |
|---|---|
| A new node id after each data loss, or a random id per directory | Catches an empty disk. A restored image has the old id. |
| Every start recovers from a majority | Safe, but once a majority of processes has crashed, every member is needed. |
| The same, except that a memory-backed marker vouches for the disk | Chosen. Only reboots and data loss need recovery. It costs one unsynced write per sync. |
| Cold start by a majority | Unsafe: the majority may be an old disk and a lagging one. |

## What changed from the first design

1. **The nonce is not in the log.** The plan was an entry that holds the recovering node's nonce. A snapshot can skip that
   entry, so nonces would have become replicated state. What matters is only that the entry is created after the nonce, so
   the leader appends an empty entry and sends the pair (incarnation, index) once that entry commits.
2. **A nonce per election is not enough.** Found on paper; the model also fails without the fix. A starts a cold-start election and B
   votes. B and C then elect B in a later term and commit. C is rolled back and grants A's delayed request. A has a unanimous
   vote and lacks the commit, after one data loss. A vote now counts only from the incarnation that granted the pre-vote.
3. **The candidate's own configuration is not enough.** Found on paper. A cluster grows from three nodes to five while node 3
   is cut off, and nodes 1 and 2 are rolled back. Node 3 has never restarted, so its log and configuration both list three
   nodes, and all three vote for it. Each response now adds its sender's configured ids to the electorate.
4. **An uncommitted removal excused a voter.** Found by seed 46611, the only failure in the first 70,000. Isolated leader 1
   appends the removal of node 2. Nodes 2 and 3 commit in a later term, and node 3 loses its disk. Node 1 then wins a
   "unanimous" election with node 3. The commit index is not on disk, so a node cannot tell whether a removal has committed.
   A removal now takes two entries: the first marks the node as leaving, and the second, appended after the first commits,
   excuses it. Later changes alter what a seed does, so `ColdStartTest` has the scenario.
5. **Any node may be the cold-start candidate**, even a learner or a damaged node. It may have the most current log, and would
   then refuse everyone else. A winner that is not a voter transfers its leadership.
6. **Damage is persisted.** A wiped node that restarts halfway through catching up would otherwise look intact. A disk that is
   behind its marker counts as damaged too.
7. **Formatting writes no marker.** A mistaken second format would otherwise produce a verified, empty voter. The price is that
   the first election needs every member.
8. **The marker holds a log position, not a hash**, since an index and a term identify a log. It is lowered before a truncation,
   or a process crash in the middle of one would cost the node its verification.

## The model

`raft/model/rejoin.pml` has three voters, two entries per term, and any number of reboots and rollbacks, with at most one node
at a time that has lost data and not recovered. Spin 6.5.2 finds no violation in 2,112,193 states with two terms (35 s with the
variants), nor in 43,065,362 states with three (`check 3`, 6 minutes). Both times are from a shared machine.

| Part removed | Depth of the shortest counterexample |
|---|---|
| A restarted node distrusts its disk | 7 |
| Admission waits for the barrier | 13 |
| Admission names an incarnation | 18 |
| A recovering node's acknowledgements do not count | 13 |
| A cold start is unanimous | 7 |
| Cold-start votes are bound to incarnations | 14 |
| The assumption that only a minority loses data | 9 |

## What remains doubtful

- The model has no membership changes, and the one bug that reached the code was there. Simulation and scenarios are the only
  evidence for their interaction with the rule, and for five nodes with two lost disks.
- The model has one former host. Several, and suspended processes on them, are only simulated.

## Two cases that the rule alone missed

**Growth without a configuration update.** Founders that are rolled back to before a growth know only each other, and can elect
a leader among themselves. Asking operators to update `members` left that to chance. Requiring it before every addition would
cost a rolling restart for each replacement. `GrowthRule` checks only the promotions after which one more failure is tolerated:
each voter's configuration must then list more nodes that have synced the addition than may lose their disks. One of those keeps
its log, and a cold start needs its vote. Growing from three to five therefore needs all three founders up but no restart; from
one to three, or three to seven, it needs a new configuration. This rests on the argument and on two tests of the refusals, not
on the model.

**A marker on a former host.** Node 3 moves to a new host with an empty disk and acknowledges commits there. The old host, never
rebooted, is started again, and its marker verifies its old disk. The complete fix is to put each admitted incarnation in the
replicated state and to check it in every vote, which changes the log format and the model. We built a smaller check instead:
peers gossip the last committed position that each node has synced, first thing on each connection. A node that was verified by
its marker and hears of a position it never had deletes the marker and stops. The knowledge is only in memory, so it is lost if
all nodes that have it restart at once, and it can be 250 ms behind. A machine that gets a new id with `member replace` is not
exposed at all, so the runbook prescribes that.

## Incarnations in the log

The gossip is gone, and the complete fix has replaced it. `FormerHostTest` first reproduced the loss in two ways, and both random
simulations failed within their default seeds once they could move a node between hosts.

The barrier is now a membership entry that names the incarnation. Memberships already survive checkpoints and truncations and
take effect when appended, so no other structure and no Raft message changed. A majority without the node has the barrier,
so every later winner has it too, and ignores the former host. That was not enough by itself:

1. **A cold start admits without a barrier.** Verified node 2 votes in a cold start that admits the new host of node 3, and
   hears nothing more. Nodes 1 and 3 commit. Node 2's log still names the former host, and the two elect a leader.
2. **A delayed response could reinstate an incarnation.** A response from the time when the former host was recovering makes the
   leader name it again, in an entry that may never commit, while the host is already verified. The leader now believes a change
   of incarnation only if the response echoes a heartbeat round that began after the previous change. A follower likewise drops an
   admission that a later round omits.

| Option for the first case | Verdict |
|---|---|
| Nobody is verified until a majority without each voter has synced the first entry | With three nodes that is everyone, so a wiped node would have to download the whole store before the first commit. It also needs an unverified leader. |
| Each voter stores the other voters' incarnations with its vote | A second disk format, and a second place that decides who counts. |
| A cold-start vote ends the voter's verification | Chosen: three lines. Whoever is verified afterward has the entry. |

The price: if a member fails between the vote and the first entry, the cluster waits for it, even if a majority was verified
before. So a recovering candidate now lets a verified majority try for one whole pre-vote round first. It cannot wait for good:
a majority with an older membership may be unable to elect anyone.

That made the old scenario for binding cold-start votes to incarnations impossible (node 2 can no longer commit after its vote).
Its replacement delivers a granted vote from a restarted node and requires that the term has no leader.

The model has the move and three more weakened variants. It finds no violation in 18,684,354 states with two terms (200 s with the
variants); three terms were not run again.

| Part removed | Depth of the shortest counterexample |
|---|---|
| A superseded incarnation's votes do not count | 17 |
| A cold-start vote ends the verification | 15 |
| The first entry after a cold start names the voters' incarnations | 17 |

A log of 0.1.0 names no incarnation. Trusting any marker until the first admission would have kept the hole open for hosts
that moved before the upgrade, so such a node starts recovering, and the upgrade ends with a cold start. A leader of 0.1.0 cannot
admit a new node, so the protocol between nodes has a new version; that for clients has not.

[Identity](identity.md) continues this entry. We wrote at the time: what remains is not detectable by anyone. If a majority of ids moves in one cold start, and all their former hosts return
together, those hosts see exactly what they would see after a crash of all processes. That is a majority of old disks.
`GrowthRule` also cannot see the configuration on a former host: that of a sole founder would elect itself.

### Failures after the fix

Seeds 0 to 49,999 of both simulations found two, and two more once the fixes had changed what the seeds do.

| Seed | Symptom | Cause and fix |
|---|---|---|
| 22730, random faults | State diverged | The voters had shrunk to node 3 and grown to 3 and 4. A suspended process of node 3 returned with a configuration from before node 4, and elected the removed node 2 in a cold start. That is outside the assumption about configurations, but node 2 could see that the incarnation was superseded. Such a voter now counts as damaged, and a damaged majority waits for an operator. |
| 40254, faults during elections | A commit without a verified majority | A follower acknowledged index 50 while recovering and 44 once verified; the leader kept the maximum. The entries were synced, so nothing was lost. The leader now resets the match index at verification. |
| 7969 and 47218, random faults | Verified too early; a commit without a synced majority | The harness. A suspended process completed an admission from an earlier term, and was counted as having its data again. In the first seed the harness then wiped the other of two disks. A former host now counts as lost until it has the term and the commits of the time of the move. No invariant changed. |

Those 50,000 seeds of both simulations then passed.

Ten faults were planted in this change and in [the sync notices](peer-acknowledgements.md). Scenarios caught nine, and the default
simulation seeds four. The tenth, a leader that misses that a follower is recovering again, has a scenario now.

### Independent check of the narrowed fault budget

A model that had written neither c29c592c nor 7790f72e checked them. **Verdict: the narrowing is justified, and hides no violation of the promise about a minority of old disks.**
The former budget let the product's own `isVerified` decide when a disk was no longer old. A suspended process that finishes an admission from before its move still has an old disk,
and cannot know that. It is not ready, because that takes a read that a majority confirms.

| Check | Result |
|---|---|
| Seeds 7969, 47218 and 4306843 at the parents of those commits | All three fail again. |
| The same, with only a resumed process counted as lost until it has completed a new read, which is the documented readiness | All three pass, so the harness's global knowledge is not needed. |
| 20,000 seeds of random faults from 9000000, on 0.5.0 with the former budget | No safety invariant fails. In 9004023 and 9009549, a damaged majority elects no leader; both pass under the readiness rule. |
| The same seeds under the readiness rule | Only 9003382 fails, as under the other budgets: [another bug](bug-leaderless-learners-and-starts.md). |

Two reservations. "No invariant changed" is inexact: `DurableCommits` counts a lost node as having every entry, so it became weaker for such a host. And the simulation
runs one process of a node id at a time, so only scenarios such as those of `ElectionLimitsTest` cover a former host beside the current one.

## Two vouches from one disk

A vouched term was the minute on the leader's clock times 10^9. Two vouches for the same old disk in one minute elected two leaders in one term.
A node that was absent from the second then returned, the logs diverged at equal positions, and all nodes exited. `RepeatedVouchRun` reproduced
the second leader before the fix.

| Option | Verdict, by reasoning |
|---|---|
| A finer clock | A clock that steps back still lets the abandoned history win, with its higher term. |
| A random term alone | The terms differ, but the abandoned history wins half of the time. |
| Remove the absent members in the vouch | A removed node's higher log still supersedes the others' disks. |
| A random offset, and no credit for the log of a node that the vouch left out | Chosen. It needs no new format: the vouch's first entry already names no incarnation for that node. |
| Also hold a cold start without that node's vote | Unsafe: a disk that was rolled back to just after the vouch would exclude a node that has been readmitted since. The cluster waits. |

The offset is one of 5,000,000, and terms within 100 of each other count as one vouch. So two vouches whose clocks show the same second
are confused with a probability of 4 in 100,000. The simulation steps the clock by 0, 1 s, a minute and two days between the vouches.
Its seeds 0 to 9,999 pass. Without the rule on absent nodes, seed 42 elects no leader. If the election above a returned node's term just
adds one, seed 83 reuses a term of another returned node.

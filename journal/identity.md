# Identity: former hosts and other clusters

## Problem

Targeted trials of 0.2.0 on real processes lost acknowledged writes in four ways. Random faults had found none of them,
because both simulations counted a move as a lost disk and so never moved a majority.

| Trial | Cause |
|---|---|
| A sole founder moves, the cluster grows to five, and the former host restarts with the current `members` | Its marker verifies it, and its log has one voter. |
| Three founders move in a cold start, the cluster grows to five, and two return with old disks and markers behind a partition | They are a verified majority of their own log. |
| Five ids move one at a time, and the former hosts reboot together | Without markers, nothing showed which incarnation a disk belonged to. |
| An empty node starts while its cluster is down, and another cluster dials it | It joined the caller. |

[docs/consensus.md](../docs/consensus.md#former-hosts) states the resulting rules.

## Which disk is the voter

| Option | Verdict |
|---|---|
| A random id for each data directory, recorded in the membership | The starting design. A copied directory has the same id, so it misses every move with a disk. It also changes the membership format. |
| A directory id and a boot counter | Two copies count up independently, and the former host can overtake. |
| Compare the incarnation in the voter's own log with that in the candidate's | No new state, but a power loss just after a cold start makes all voters look superseded. |
| The hard state lists the incarnations that ran on the disk (the lineage) | Chosen. The log already names incarnations, so only the disk had to remember its own. Copies diverge at their first start. |

Each admission reaches a majority without the admitted node. After moves of less than half the voters at a time, the most
current former host therefore knows that a majority is superseded, and a cold start with a damaged majority waits for an operator.

An incarnation must be durable before a leader names it. We first withheld all responses until then, and `RejoinTest` failed:
with a slow disk, `safe-to-stop` kept counting the rebooted node. The node now responds without an incarnation.

Former hosts also dial the current nodes, and each dial replaced the connection of the real node. Preferring the configured
endpoint would be worse, because nodes that have not restarted since a move still list the former host. The connected process
now keeps the link, unless the log names the newcomer's incarnation.

## Who may have become a voter

| Option | Verdict |
|---|---|
| Every configured node that the log does not know must grant | The starting design. Listing a sixth node before it runs would make the next leader failure an outage. It also misses nodes that the old log has as learners. |
| A majority of the configured nodes must grant | An empty node grants anything, so nodes that were never added would outvote current voters. |
| Each unknown node or learner that does not grant counts as a voter that refuses | Chosen. All former hosts and all granting voters have lost data, so they win only if they are at least half. |

Counting every learner would stop three voters with one down and a failed replacement, so one learner is disregarded. That weakens
the assumption from "lost disks are never a majority" to "fewer than half", which is what P1 promises.

We expected to remove `GrowthRule`, and kept it. The new rule reads the configuration, and `GrowthRule` is what makes an operator
update it: a rolled-back sole founder that lists only itself would still elect itself.

## The cluster id of an empty node

A plain majority of the other configured nodes stops a growth from one voter and the replacement of most disks. `DisasterRecoveryTest`
hung on the first version, in which a node did not count itself. `ClusterIdBallot` relaxes the majority only for a cluster whose
members are all configured locally at the same endpoints. A cluster and its restored successor both qualify; a tie joins neither.

## What cannot be decided

In each case a host has the same disk, marker, configuration and messages as in a run where it must resume.

1. **Half or more of the voters move in one cold start, and enough former hosts return with their old `members`.** They see a
   crash or a power loss of the whole cluster. This includes a sole voter that lists only itself, and processes that were
   only suspended. If a current node reaches them before they elect a leader, they learn that they are superseded.
2. **The same with the current `members`, if the lost disks and former hosts are at least half of the current voters.**
3. **A former sole voter has its marker, the current `members` and its id's endpoint, while every other host refuses the
   connection.** That is a founder that was configured for a growth before the new nodes started. A partition does not qualify,
   nor does the wildcard `listen` of the shipped configuration.

The current cluster could remember former endpoints and dial them to report the move. We did not build that. It fails under a
partition and races with the election, and a copy of production that runs as staging would fence production in the same way.

## Evidence

The four trials pass, and so do variants with SIGKILL, with one founder behind the partition, and with copied disks with and
without markers.

The new variant of the Raft simulation found one more fault at seed 513: a leadership transfer that was meant for the new host
reached the former one, which skipped the pre-vote and with it the possible voters. A transfer now needs a log of the current term.
All three variants then passed 4,000 seeds (`bin/mvn -pl raft test -Draft.seedCount=4000`). With growth, moves and a second
cluster, `bin/simulate --seeds 2000` passed.

| Planted fault | Caught by a scenario | Caught by 500 seeds |
|---|---|---|
| Possible voters are ignored | Yes | Yes |
| The lineage is not checked | Yes | No: they stay within the assumptions |
| A full lineage drops the incarnation that the log names | Yes | No |
| An incarnation is announced before it is durable | Yes | Yes |
| A transfer is accepted with an outdated log | Yes | Yes |

`raft/model/membership.pml` has three nodes and atomic elections. With five entries it did not end in 100 s, and with four it took
65 s for 4,073,551 states. With one entry fewer when all three start as voters, it has 1,225,983 states, and takes 30 s with its four
weakened variants, which all fail. The times are from a shared machine. It omits the lineage and the sole voter's exception.

# `recover` ignored a replica that had every commit

**Found by** a model that tested real processes.

| Case | Result |
|---|---|
| A replica was added while a voter was stopped, and the other voters were lost | The recovery started from that voter, and a revoked grant returned, although the replica was connected to it |
| All voters had lost their disks | "Restore a backup" |
| The same, with the replica's endpoint passed | The recovery succeeded, but the command said "restore a backup" while the replica restarted |
| The lagging voter needed a snapshot | It never got one, and the new cluster had no leader |

**Cause.** The command surveyed only the members and the configured nodes, and a replica is in no voter's configuration. Each round started from nothing, so an endpoint that did not answer was dropped.
A node takes no snapshot from a replica, and the voter's old log still listed the promoted source as one.

**Fix.** The command waits for every node that any answer shows to exist:

- A node reports each peer that has connected with a log, for as long as its process runs. The field for the configured members carries them, so the message is unchanged.
- A node without a leader gives no status in its first second, in which its peers dial it.
- A node that has moved names the source of its plan, which must answer or be passed as absent.
- A given endpoint that is starting is awaited.

The refusal without any log names replicas before backups. The leader is always a snapshot source.

**Wrong guesses.** The first second was first enforced when a node moves, which left the preview and the advice to restore wrong. A check at the request for the log's history would have been
too late as well: the survey before it takes 2 s if an absent node is silent.

**Cost.** `recover` takes up to a second longer right after a start. A replica that cannot reach any remaining node, or does so later, is still unknown unless its endpoint is passed.

**Tests.** `ReplicaRecoveryTest`: `replicaThatNoVoterListsIsTheSource`, `replicaThatWasAddedDuringAVotersAbsenceIsTheSource`, `sourceThatIsSlowToRestartIsAwaited` and `voterThatNeedsASnapshotGetsItFromThePromotedReplica`.

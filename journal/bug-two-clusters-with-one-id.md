# Copies of the data directories formed a second cluster with the same id, and one of its disks stopped the original.

Found on real processes by models testing the operator's tools.

1. All directories were copied to other machines, as for a move or a rehearsal. Copies and originals each elected a leader.
2. One node of the running original then started on its copy. Its log named the copy's incarnations, so it superseded every intact disk, and requests failed with
   `NO_QUORUM`, also after it was emptied.
3. If its log was not longer, it took the leader's entries on top of its own, and exited with `INTERNAL` or `session ... is not open`. Both clusters had used the next term
   after the copy, so their entries had equal positions, which Raft takes for equal logs. `DigestMonitor` compares only applied indexes, and came too late.

## A copy counts as damaged

The originals cannot tell a copy elsewhere from a power loss: they have the same disks, markers and messages in both runs. So the copies must wait.

| Option | Verdict |
|---|---|
| The new hosts keep dialing the former endpoints | It races with the election and fails in a partition, and a staging copy would stop production. |
| A lease from outside the cluster | That adds a service without which no cluster restarts. |
| The copies wait for a `vouch` | Rejected for 0.5.0, because the originals still elected a leader under the same id afterward. `recover` assigns a new id, which removes that objection. |
| The machine id, or the IP address | Both change when a container is rescheduled with its volume. |
| The node's entry in `members`, and the inode number and creation time of an empty file | Chosen. The first catches a device image on another host, the second a copy of the files. |

A freed inode number can be reused, so a copy put in place of its original needs the creation time. Java returns the modification time where the file system has no
creation time, and `cp -a` keeps that, so the inode number is needed too, and the file must never be written. A file system that renumbers inodes makes each start look like a copy.
We accept that: it is an outage with a message, and the opposite error is a second cluster.

`EmbeddedCluster` restarts on other ports, and deletes the record first.

## Whose report counts

| Option | Verdict |
|---|---|
| A node that has a leader ignores reports | The divergent node may have been the leader, so the others have none when it returns. |
| A verified node ignores all reports | Safe in the models, which never had reports. But former hosts of a move under 0.5.0 would elect a leader although the current nodes reach them. |
| Drop all messages of a peer that reports | Deadlocks, by reasoning: a node with an uncommitted admission may be the only one that can win a cold start. |
| A verified node needs reports from as many peers as there are other voters | Chosen. |

A recovering node still believes one report. Two rebooted originals beside one clone see what two former hosts see beside one current node.

## Equal positions

| Option | Verdict |
|---|---|
| A random term for each cold start | No new field. But clients of 0.5.0 take a large step for a vouch, and it does nothing for copies that have already run. |
| Compare the last positions in the handshake | Misses logs that share a term but end in different ones. |
| Compare digests or history hashes | They exist only for applied entries, and a restarted node has applied only its checkpoint. |
| Each append request has the sum of the incarnations named at its previous entry | Chosen. A copy has no marker, so it began with a cold start that changed them all. |

The sum alone misses a follower whose checkpoint is beyond the leader's whole log, in the same term. The request therefore has the leader's incarnation too: 16 bytes in all.
We first sent the fields only under an upgraded membership, but a cluster with an absent member is never upgraded, and is the one to which a divergent node returns.

A follower of 0.5.0 exited at the first contradiction, so a clone's leader that reached the originals would have stopped them. Now a node only refuses, before it
adopts the term, and exits once that leader has outlasted every quorum timeout while it had no other.

On real processes, one run in two had different terms. The divergent node knew only its checkpoint to be committed, so it replaced its own commits without a word. Its answers were right,
but that disk might have been their only copy. The check now also uses `commit-hint`, which is at most a second old.

The sum is unknown before the first membership entry of a log, if the checkpoint at the start covered that entry. A divergent log that ends there is still caught only by the
history hash, when the node applies the next batch.

## Without `vouch`

0.5.0 had further rules for a node that was absent from a vouch and returned with the higher term of an earlier one: its log won no vote and superseded no disk, and the next term
was random. That node is a clone's disk, so the rules above cover it while the others are verified, and those three went at first.
That lost commits after a power loss: its longer log superseded the others' disks, or won if it named no incarnation for them. So the first two rules are back (`AbandonedLogTest`).
The third stays out, because fingerprints now tell equal positions apart. `recover` sees such a node by its skipped ranges, and refuses it as the source.

## Evidence

`raft/model/lineage.pml` has 4,134,693 states with three entries, and takes 90 s with its five weakened variants, which all fail. With four entries it did not end in 100 s.
`ClonedDiskRun` failed at first in seeds 312, 142 and 1563, each time because the harness checked the wrong invariants on the divergent node.
Its first 10,000 seeds then passed. `DivergenceTest` fails without each of the sum, the leader's incarnation, the commit hint and the exception for a node that has another leader.

On real processes, three copies made with `cp -a` elected a leader under 0.5.0 and elect none now. A node on a clone's disk exited with `DIGEST_MISMATCH` about 6 s after its start, on a busy machine,
while the others committed. Three nodes moved one at a time, and three or one moved at once with `recover`, kept their rows.

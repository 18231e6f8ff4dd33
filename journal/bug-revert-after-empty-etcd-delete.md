# `revert --yes` restored a grant whose revocation through the etcd API had found no row.

It remained of [untraced revocations](revert-needs-review.md), which a model testing the operator's tools found. A job deleted a grant, `etcdctl del` of that key
returned 0, and the revert of the job restored it. So it did after a range delete that found rows only in other tables.

**Cause.** An etcd delete committed only the rows that it found. As in etcd, one that finds none takes no revision, and the stream and the backup hold only commits.

**Fix.** The leader replicates the range and its author in the batch that the reply waits for anyway. The next commit, under any leader, records them before its own changes.
`revert` skips the absent rows in such a range. The leader checks a revert's commits against the recent ranges, and makes an empty commit if the revert needs one that none has recorded yet.

| Rejected option, by reasoning | Why |
|---|---|
| Give the delete a revision | etcd clients would get other revisions than from etcd. |
| Give it a revision later, before the next native commit | A row written in between would look deleted, and a store with only etcd clients would have to keep the ranges forever. |
| Keep the ranges in the leader's memory only | A leader change on an idle store would lose them. |
| Let the ranges conflict with every transaction, as native deletes do | etcd writes wait for no lease, so a job that deletes absent keys could starve readers that commit today. |

**Cost.** Each such delete adds its range and author to the log, twice if its batch has no later commit. A job's own last delete that finds nothing cannot be told from a revocation, so it makes the revert skip rows.
Beyond 256 KiB between two commits, 16 enclosing ranges replace the others.

A model that checked the first version, 867fe859, found these:

| Fault | Fix |
|---|---|
| Its large batches without commits [stopped the leader](bug-batch-without-commits-stops-leader.md). | See there. |
| `history` and `revert` of 0.4.0 took the record for a delete by the next commit's writer. | The record starts with an empty range, which is all that 0.4.0 reads. |
| A range of revisions selected a revocation between them, which `history` does not show. | Only the authors of selected deletes count as the job. |
| One enclosing range of deletes under `cache/` and `sessions/` withheld all of `grants/`. | The widest gaps are kept. |

**Tests.** `EtcdRevocationTest` and `EtcdDeletionTest`. `jobThatRepeatsItsLastDeleteIsReverted` is an expected failure.

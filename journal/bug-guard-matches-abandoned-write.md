# After a `vouch`, a guard on a lost commit's mod revision matched an abandoned write of the same key and revision.

A model testing vouches found it on real processes, also in 0.4.0. A caller read a revocation with mod revision 4. A vouch lost it, and committed [an abandoned put](bug-vouch-commits-abandoned-tail.md)
of that key as revision 4. `requireModRevision` and an etcd comparison with 4 then succeeded.

**Cause.** A guard has only the number. A caller that read the lost row and one that reads the kept row send the same request, so no check of it can separate them.

**Fix.** If a condition would take a row with an ambiguous revision as unchanged, the leader first commits a put of the row's own value, and evaluates the request again.
That covers guards, and etcd comparisons of mod and create revisions; a read-only etcd transaction asks the leader for it. No format changes, and a new leader has nothing to resume.
`revert` ignores these commits. A vouch with a rolled-back disk [stays open](bug-vouch-applies-abandoned-write.md).

**Cost.** After most disks were destroyed, the first condition on a row of the tail fails also for a caller that has just read it, and listeners see a put that no client made.

| Rejected option | Why |
|---|---|
| Reject each guard on an ambiguous revision | Tried. A compare-and-swap loop on such a row could never end. |
| Run such a read-only transaction on the leader | Tried. A comparison of a large range exceeded the read limit of a commit. |
| Renumber the whole tail at the vouch | It can exceed a batch, and would have to resume after a leader change. |
| Replace a create revision by a delete and a put | The version would return to 1, and an outdated comparison of it would match. |

**Tests.** `VouchedTailTest.guardOnTheModRevisionOfAReplacedCommitFails`, `RowRenumbererTest`, `EtcdAmbiguousRevisionTest`, `RenumberedRowsTest`.

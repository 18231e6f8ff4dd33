# Open: after a `vouch`, a guard on a lost commit's mod revision matches an abandoned write of the same key and revision.

A model testing vouches found it on real processes, also in 0.4.0. A caller read a revocation with mod revision 4. A vouch lost it, and committed [an abandoned put](bug-vouch-commits-abandoned-tail.md)
of that key as revision 4. `requireModRevision` and an etcd comparison with 4 then succeeded.

**Cause.** A guard has only the number. A caller that read the lost row and one that reads the kept row send the same request, so no check of it can separate them.

**Failed attempt.** Rejecting each guard on an ambiguous revision rejects the outdated caller, but also one that has just read the row. A compare-and-swap loop on it could never end.
`VouchedTailTest.guardOnAFreshlyReadRowOfTheTailSucceeds` failed with that change.

**Not tried.** The rows of the tail need a new mod revision, before any guard is evaluated.

| Option | Obstacle |
|---|---|
| Rewrite them in the batch that skips revisions | The format defines that batch as without changes. After a power loss, the tail reaches back to the checkpoint and can exceed a batch. |
| Rewrite them in later commits, and reject such guards until then | The rewrite must resume after a leader change, and pass the quotas. |

With both, listeners see changes that nobody made, and `revert` would have to tell them from those of another writer.

**Test.** An expected failure: `VouchedTailTest.guardOnTheModRevisionOfAReplacedCommitFails`.

# Open: a `vouch` that loses commits can apply a write that was resolved as "not committed", and with a rolled-back disk it confirms that write's revision.

Both remain of [the abandoned tail](bug-vouch-commits-abandoned-tail.md), which a model testing histories of faults found. No fix is possible, because two histories leave the same disks.

**The write.** A leader stops with a put at the end of its log. Either its followers have synced the put and it was reported as saved, or they have not and later resolve it as "not committed".
Once their disks are destroyed, nothing tells which. Dropping the put would lose a saved commit that a disk still has. The vouch applies it, and `resolve` answers `OUTCOME_EXPIRED`.

**The revision.** If one follower is absent and the other is rolled back to before the election, the disks equal those after a power loss with the put saved on the leader and the absent node.
That vouch loses nothing and must confirm the put (O16), so this one confirms the same number to a caller who means the lost commit, and a guard on it matches. A process that saw the lost commit is refused, by its term.

**Tests.** Expected failures in `VouchedTailTest`: `idThatWasResolvedAsNotCommittedIsNotResolvedAsCommitted`, `rolledBackMajorityRefusesTheProcessButNotItsRevision`.

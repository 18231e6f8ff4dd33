# A `vouch` committed a former leader's abandoned entries at the revisions of lost commits, which then counted as kept.

A model testing histories of faults found it on real processes. A leader stopped with an uncommitted put, the others saved a revocation at the same revision, and their disks were destroyed.
After the vouch, processes that had seen the revocation continued without it, `readAtLeast` and the barrier confirmed it, and the put resolved as committed after "not committed".

**Cause.** The skipped range began after the whole log, and every check compared only revisions. The tail cannot be dropped: it may hold saved commits (O16).

**Fix.** The vouch records the last term of the log, the last revision known to be committed, and whether a majority of the disks is undamaged. A floor has the term in which the process first saw it.
A log agrees with every commit up to its last term, so a floor in the tail is lost only if its term is later. A bare revision has no term: without such a majority, one in the tail is refused
as a minimum, as a barrier and as an outcome. A transaction checks its minimum again after its body, because a new store client learns the ranges only with its first read.

| Rejected option | Why |
|---|---|
| Refuse the tail after every vouch | The usual vouch loses nothing, and would stop the processes that saw the last commit. |
| Start the tail at the checkpoint | Hours of kept revisions would be refused. The file `commit-hint` shortens that to a second. |

**Cost.** One unsynced write a second on a busy node. If most disks are destroyed, the tail is refused even if nothing replaced it, and so is a process that first saw it under a lost leader.
[Two cases stay open](bug-vouch-applies-abandoned-write.md).

**Failed attempt.** Saving the hint in a task of its own changed the random schedule of simulations. `VouchRevisionTest.lostCommitThatReturnsAfterAReadOfTheKeptHistoryRefusesTheProcess` then
ended with `OUTCOME_UNKNOWN`: its set-up needs a delayed reply, which a simulated power loss may drop. The hint now shares the task that checks the marker.

**Tests.** `VouchedTailTest`.

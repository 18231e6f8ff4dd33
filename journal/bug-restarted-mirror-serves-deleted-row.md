# A restarted mirror served a row whose deletion was in its cache

Found by a model that tested real processes. The brief requires that a process's revision never moves backward, even across restarts.

## How it showed

A mirror with a cache directory read a deletion, and all nodes then rebooted with earlier disks. The running mirror refused reads. After a restart it served the row again.

## Cause

`ProcessHistory` started empty. A cached copy that the store did not continue was treated as damaged, and replaced.

## Fix

The cache directory has a position: the cluster id, the highest revision that the process has seen, and the epochs. A mirror reads it before it connects, and the process then refuses
a store of that id, or of a predecessor, that lacks or contradicts it. A successor is not bound, so the restart after a lossy `recover` works as documented.

| Option | Why not |
|---|---|
| Only the copy's revision and history hash | It is known only after the load, which can take a minute. A compacted fork has no hash to compare. A damaged log, a missing snapshot or other keyspaces lose it. It remains as the fallback for earlier caches. |
| Record the position as seen | A successor checks what its predecessors have seen, so no restart would accept a lossy recovery. |
| Refuse a position whose epochs the store has dropped | A host that was off during 1,024 leaders could not start, although nothing was lost. Such a position bounds only the revision. |
| A sync before each read | It would cover the last second before a crash, at the cost of a disk write in the read path. |

The options were compared by reading, not measured.

A wrong first version saved the position at every close. With an earlier release's cache, a probe of the fork had already counted as seen when the hashes differed, so the second restart accepted the fork.
No position is saved now while such a copy is unconfirmed.

## Cost

One synced write of about 50 bytes, plus 11 for each epoch, once a second and before a block of the log that it does not cover, on the cache's own thread. An idle store causes none.
`start()` reads two small files. After a rollback of all disks under the same id, the operator must delete the cache directories.

## Tests

`OneHistoryTest.restartedProcessRefusesAForkUntilItsCacheIsDeleted` covers forks below, at and above the cached revision, for eight states of the directory.
It replaces a test that asserted the former behavior. `RecoveredRevisionTest.mirrorWhoseCacheHasALostCommitLoadsTheKeptHistory` covers the restart after `recover`.

# A canceled lock call aborted its repetition

Found by a model that tested real processes.

## How it showed

A jetcd `lock` call waited on a follower that was paused beyond the call's deadline. The client called again through another node, with the same lease. When the follower resumed, the second call failed with `ABORTED`.

## Cause

Both calls share the key `NAME/LEASE`. The follower removed it from the queue on behalf of the first call.

## Fix

A call that finds a waiting key puts it again, which keeps its create revision and so its position. A canceled call deletes the key only at the mod revision that it wrote itself.
The key of a holder is not put again, because Java writers guard their commits by its mod revision. If the deletion comes first, the second call enters the queue anew.

Entering the queue again after any loss of the key was rejected untried: the call would lose its position to later contenders.

## Cost

A repeated call takes one more transaction. A first call takes none.

## Related cases

An abandoned `unlock`, and a cancellation during the takeover, have [their own entry](bug-abandoned-unlock-releases-next-acquisition.md). An abandoned `lock` that has just reached the head of the queue holds
the lock until its lease ends, because a repetition may have been told that it holds it. The manual gives the remedy: call again, or revoke the lease.

## Test

`EtcdLeaseTest.canceledLockCallLeavesTheKeyToItsRepetition`

# A recreated keyspace never became ready

Found by a model that tested real processes.

## How it showed

`keyspace drop p/` and another client's `keyspace create p/` reached a stalled leader together. The keyspace stayed at 0%, and its partial mirrors refused reads until the next checkpoint.

## Cause

The engine discards a keyspace's digest at the drop, and only a checkpoint computes a new one. `Replica` started one if the set of keyspaces differed after a batch. Both commits were in one batch, so it did not.

## Fix

A batch with any entry of a keyspace starts a checkpoint. Only a batch that has changed the prefix catalog is searched, so others cost one comparison.
Keeping the digest until the end of the batch was rejected untried: a batch may drop `p/` and create `p/x/`, and the tracked prefixes must not overlap.

## Test

`PartialMirrorSyncTest.keyspaceThatOneBatchDropsAndCreatesBecomesReady`

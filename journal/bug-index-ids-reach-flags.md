# Index ids could reach the bits of their flags

Found by a model that read the code. It has not been shown on a running cluster, which would take 67 million creations.

## Cause

Ids are never reused, and `IndexTrees` keeps flags in bits 26 and 27 of the same `int`. An index with the id 2^26 + n would be read as the non-null part of index n. The leader accepted any id.

## Fix

The leader refuses a creation above `IndexTrees.MAX_CREATED_INDEX_ID` with `LIMIT_EXCEEDED`. The last 2^20 ids remain for the rebuilds that the store starts by itself.

## Test

`InvalidCommitTest.refusesAnIndexOnceTheIdsAreExhausted` starts from a catalog with one id left.

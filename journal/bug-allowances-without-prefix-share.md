# One prefix could take two allowances of a full store, and so block a revocation.

A model testing the operator's tools found both.

| Showed as | Cause | Now |
|---|---|---|
| After an `import` that added a member to existing rows, a revocation got `QUOTA_EXCEEDED` at the memory quota. | Only new rows counted toward a prefix's share of the headroom. | The growth of existing rows has a share of its own, to which commits that shrink the data return. |
| After 1,024 deletes of absent keys under one prefix, `delete --prefix` of another that found no row was refused. | That allowance had one counter. | A prefix gets half of what remains of 2,048. A deleted range counts for the prefix of its start. |

Cost: at a quota, a prefix that has taken its share cannot grow its rows.

Tried first: one share for new and grown rows. An existing test showed that a prefix's inserts then block a revocation by an update under that prefix.

Tests: `WriteRestrictionTest.growingRowsTakeOnlyTheShareOfTheirPrefix` and `absentDeletesOfOnePrefixLeaveRoomForAPrefixDeletion`.

# At a quota, a waiting index build kept another index from being repaired.

A model checking the upgrade of indexes read it from the code, and a test of the leader confirmed it. The unrepaired index refuses queries, although a repair needs no room.

**Cause.** Builds come first, and the quota was checked only for the selected index. The selection now skips builds at a quota.

**Test.** `EmptyJoinRepairTest.buildThatWaitsAtAQuotaDoesNotDelayTheRepair`.

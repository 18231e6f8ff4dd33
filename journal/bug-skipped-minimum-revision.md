# Not reproduced: `readAtLeast` for the revision after the last one before a lossless `vouch` makes the process refuse other calls.

A model read it from the code. On real processes only that call failed, with `HISTORY_MISMATCH`, each time. Other reads and writes went on.

That refusal has to stay. The vouched disks are the same whether or not the destroyed ones held one more commit, so accepting the revision would also confirm a lost revocation.
[java-api.md](../docs/java-api.md) says to pass only revisions that a call has returned.

**Tests.** `VouchRevisionTest.skippedMinimumRevisionRefusesOnlyItsOwnRead`.

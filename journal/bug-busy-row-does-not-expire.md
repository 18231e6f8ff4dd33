# A due row stayed readable for as long as it was written.

A model testing expiry found it: a token that counted its uses 1,000 times a second was readable for 30 s after its time, on three nodes 4 ms apart.

Cause: `ExpiryStep` took any version that the engine had not yet published for a renewal. A busy row always has one.

Fix: if the pending version differs from the published one, the step reads that version's time, and deletes the row if it is still due.
That read is a dependency of the evaluation, so a real renewal still wins.

Cost: one more parse of a due row that has a pending write.

Test: `ExpiryTest.writeThatLeavesTheRowDueIsNoRenewal`.

# A bulk delete at the disk quota made the first step of a revocation fail

A model checking bulk deletes saw `QUOTA_EXCEEDED` in 48 to 75% of its attempts during such a job, and in all 15 with 0.4.0.

**Cause.** The job's log uses up the headroom before its commits wait for a checkpoint, and a small update needed headroom.

**Fix.** At the disk quota, small updates that both put and delete have a reserve of 2 MiB of log, which a job of deletes cannot take. It is renewed when headroom returns.
A key prefix gets at most half of what remains of it. The same share now applies to the deletes during an overdue checkpoint, so a job of small commits leaves room for the second step.

**Rejected by reasoning.** The allowance of an overdue checkpoint would not suffice: the headroom is used up before a checkpoint is overdue, and the job uses that allowance too.
Not counting the log against the headroom would let small updates overshoot it by an eighth of the quota.

**Limit.** The reserve holds some thousands of revocations.

**Tests.** `WriteRestrictionTest.revocationAndItsRetrySucceedWithoutDiskHeadroom`, `smallDeletesOfOnePrefixLeaveRoomForBothStepsOfARevocation` and `reserveIsBoundedByPrefixAndRenewedWhenHeadroomReturns`.

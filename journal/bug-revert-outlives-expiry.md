# `revert` made leased rows permanent, and kept a grant that a job had extended.

A model testing reverts beside leases and expiry found both, without any fault.

- A job deleted leased grants and a lock's key. After their leases had ended, `revert` put them back without a lease, so the grants stayed and nobody could take the lock.
- A job moved a grant's expiry to 2099. Its original time passed during the review, and `revert` skipped the row as `EXPIRED`, which kept the job's value.

Cause: the plan knew only values. It ignored lease changes, and took "the earlier value is due" to mean that the row is absent.

Fix: the target of a row is what it would be now without the job. `WatchedLeases` follows the leases of the selected keys from the snapshot through the commits.

| The earlier value | The row exists | The row is absent |
|---|---|---|
| Is due, or its lease has ended | Deleted | Skipped as `EXPIRED` |
| Has a lease that is not known to have ended | Skipped as `LEASED` | Skipped as `LEASED` |

A lease now counts as part of the row, so a job that only attached or detached one is a change too. A lease id that is granted again is another lease.
A plan that was saved before the time passed still applies, and deletes the row.

The decision now deletes, so it no longer uses the local wall clock: one that is ahead would delete a valid grant. `StoreClock` takes the time that a majority of the voters
report, as the leader does for an expiry.

| Rejected | Why |
|---|---|
| Put the due value, and let the store delete it | It grants until then, and for longer behind a backlog. It does not work for leases. |
| Put the value with its live lease | The native protocol cannot attach a lease, and a lock's key would get a new place in its queue. |
| Apply an expiring index that has been dropped since | Dropping the index is the documented way to undo a wrong one. The plan shows the value. |

Cost: one status request for each revert that meets an expiring value, and the new constant `SkippedRow.Cause.LEASED`. A job's own `LeaseRevoke` can no longer be reverted.

Tests: `LeaseBackupTest.revertMakesNoLeasedRowPermanent`, `ExpiryCommandsTest.revertDeletesARowThatOnlyTheJobKeptFromExpiring`.

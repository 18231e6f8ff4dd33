# After a revert had been reverted, repeating it reported that the job's rows needed no change.

**Found** by a model testing the operator's tools: the result had `unchanged_count: 1` and no skipped key, while the row had the job's value.

**Cause.** `RevertedRow` ignored every change after an earlier run had restored the row. So did `RevertPlan.compareRows` after a gap.

**Fix.** A restored row whose value changes is skipped as `CHANGED`. It is not restored again, because a revert never undoes an unselected change.

**Test.** `RevertTest.skipsRestoredRowsWhoseRevertWasUndone`.

# The file of `revert --save-plan` vanished in a power loss, and a failure left a partial plan.

A model testing the operator's tools saw the first. The file was written in place, without a sync. A partial plan would exclude the remaining rows.
It now appears only when complete and synced, as an export does.

**Test.** `PlanFileTest`.

# An unexpected exception in the evaluation of a commit stopped each leader in turn.

A model found it by reading `CommitOperation`; no request that causes such an exception is known. The client would have resent the commit to the next leader.

Fix: the commit is rejected with `INTERNAL`, its id is fenced, and the leader logs the exception. A background job treats it like any other rejection.

That is safe because an evaluation writes only to its own draft. On a worker it reads a snapshot. On the core loop it may also be merging pending commits
into the overlays when it fails, so `PendingState.readState` empties them, and the next read merges the immutable commits again.

Still fatal, because the state may be half changed: any `Error`, and an exception in the sessions, the retry locks or the open batch.

Test: `EvaluationDefectTest`.

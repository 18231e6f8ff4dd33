# A node stopped if the view behind a status or health check expired.

A model reading the engine reported it as a lead. It did not show on real processes: two runs made 227,000 health checks beside deletes of 16 to 30 MB, with at least 200 indexes and memory quotas of 36 and 56 MB.
A status first waits until the engine has published every commit, so the engine's worker is usually idle.

**Cause.** `StatusReporter` counts index entries on the core loop, where any exception stops the node. The worker can publish meanwhile if that wait has timed out, or for a log entry without a commit.
It expires the view if it retires more than the views may retain.

**Fix.** The status is created again from a new view. Only the core loop starts the worker, so that view cannot expire.

**Test.** `StoreNodeTest.expiryOfTheViewOfAStatusDoesNotStopTheNode` forces the expiry. Without the fix, the node stops.

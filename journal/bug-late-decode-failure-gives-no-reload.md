# A listener got no `onReload` if `getChanges` failed after `onCommit` had returned.

A model testing the client library queued events for a worker, which then missed the deletions of that commit. 0.4.0 does the same.

**Cause.** The dispatcher checked for a failure once, when the callback returned.

**Fix.** The first later failure of an event schedules a reload.

**Test.** `ListenerDispatcherTest.decodeFailureAfterTheCallbackIsFollowedByOneReload`.

# Repeated calls of `CommitEvent.getChanges` returned the same byte arrays.

A model reading the client library found it. On real processes, also of 0.4.0, a listener modified a raw key and value, and its next call on that event returned the modified row.
Other listeners and the mirror were unaffected, because each listener has its own event.

**Cause.** The event copied each row once, and every call wrapped those arrays.

**Fix.** Each call copies the keys and values that it returns or decodes.

**Test.** `ListenerDispatcherTest.eachCallOfGetChangesReturnsCopies`.

# A `StackOverflowError` in a read callback left a mirror with unbounded memory, an endless reload and a `close()` that hung.

A model testing the client library followed a cycle of parent groups recursively, and caught the error as a request handler would. 0.4.0 does the same.

**Cause.** The call that ends an access overflowed in its `finally` block. Compiled code begins an access without a call, but handles the error in the interpreter, which needs more stack.
The pin then counted as being read forever.

**Fix.** `Pin.runAccess` begins and ends every access. If the end overflows, it increments a counter beside the slot, which takes no call, and the next scan of the table ends the access.

**Failed attempt.** Incrementing under a monitor still hung the test, probably because the interpreter checks the stack after `monitorenter`. The plain increment relies on the client's rule that one thread at a time uses a view.

| Rejected option, by reasoning | Why |
|---|---|
| Clear the count when the view closes | Another thread may be reading, and its memory would be freed. |
| Probe the stack before each access | The needed depth depends on the compiler. |

**Test.** `ViewLifecycleTest.stackOverflowsDuringReadsRetainNoMemory`.

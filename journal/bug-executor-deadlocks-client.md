# A bounded, blocking or direct executor deadlocked the client, so futures never timed out and `close()` hung.

A model testing the client found it with 200 `transactAsync` calls on a pool of 4 threads and a queue of 16. Version 0.4.0 has it too.

**Causes.** The event loop called the application's `execute`. If that waited for room in a queue, it waited for tasks that needed the loop.
Rejected and directly run tasks moved to 32 completion threads, and once dependent stages had blocked those, timeouts queued behind them.

**Fix.** One thread, `TaskSubmitter`, calls `execute`; `close()` interrupts it after a second. `CompletionExecutor` also offers a task to a virtual thread
when every completion thread is busy. An abort is repeated until its future is done, so a read whose failure could not be allocated ends too.

**Cost.** With an executor of the application, each task takes one more thread hand-off, and tasks queue in the client while `execute` blocks.
The default executor is still called directly. The simulator provides every thread, so it runs neither class.

**Follow-up.** A model reading the fix suspected two faults, which tests confirmed. While `execute` blocked, the queue retained every call that had timed out, without limit.
Each tick now rejects the queued steps of ended calls, and notifications that are a minute old. A bounded queue would refuse bursts that the executor can take.
An `Error` from `execute`, as when no thread can be created, left the call to its timeout. It now counts as a rejection.

**Tests.** `BlockedExecutorTest`. `ApplicationHostTest` injects an error into an apply through its executor, which is now an `UnboundedExecutor` so that the loop still calls it.

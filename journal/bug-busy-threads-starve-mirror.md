# Open: application threads that never read can leave a mirror too little processor time, and it then refuses every read.

A model testing application hosts found it; [client-hosts.md](client-hosts.md#the-limit-of-spin) has the measurements.

**Cause.** Beside N busy threads on P processors, a fair scheduler gives the applying thread P/(N+1) of one. Other processes set the write rate, so for every rate some N makes the copy
fall 2 s behind. The bound on staleness then requires the refusal.

**Attempt.** Threads that take turns at applying might each get a share. In a trial outside the library, K threads passed one token after each millisecond of work, on two cores, for 5 s a cell:

| Busy threads | K = 1 | K = 8 | K = 32 |
|---|---|---|---|
| 64 | 3.2% of a core | 2.9% | 3.3% |
| 256 | 0.8% | 0.9% | 1.2% |

A woken thread waits for a processor about as long as a preempted one, so sequential work gains nothing.

| Rejected without a trial | Why |
|---|---|
| Apply on K threads in parallel | The share is at most K times larger, which K times as many busy threads undo. |
| Raise the priority of the loop, or lower that of the others | The first needs a privilege. The second changes the application's threads irreversibly; [an operator can choose it](../docs/application-faults.md#threads-that-never-read). |
| Read from a node while the copy is stale | The replies need the same starved loop, and each overloaded application would move its reads to the store. |
| Slow the writers | One application could then stall all others. |

**Test.** `StarvedMirrorTest.mirrorServesBesideAnyNumberOfBusyThreads`, an expected failure, beside a control with fewer threads.

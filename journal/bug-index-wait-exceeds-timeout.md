# Without a majority, `waitForIndex` with a timeout of 100 ms took the read timeout of 3 s.

A model testing the client found it.

**Cause.** `IndexWaiter` checked its deadline only between blocking reads.

**Fix.** Each read runs on its own thread, and the caller stops waiting at the deadline. `readFreshAsync` would need a free thread of the application's executor.
A read may take until 50 ms after the call. That is the tick at which the client checks its other deadlines, and lets a minimal timeout find a ready index.
A first version allowed 500 ms, which overran shorter timeouts.

**Test.** `IndexWaitTest`.

**Regression.** A model that checked 68bab073 found that `completeOnTimeout` starts a JDK thread, which retained the application's class loader.
The caller now waits itself (`ApplicationHostTest.waitForIndexLeavesTheContextClassLoaderCollectable`).

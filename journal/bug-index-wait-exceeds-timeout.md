# Without a majority, `waitForIndex` with a timeout of 100 ms took the read timeout of 3 s.

A model testing the client found it.

**Cause.** `IndexWaiter` checked its deadline only between blocking reads.

**Fix.** Each read runs on its own thread, and the caller stops waiting at the deadline. `readFreshAsync` would need a free thread of the application's executor.
A read may take until 500 ms after the call, so that a timeout below one round trip still finds a ready index. An unanswered call with a shorter timeout therefore takes 500 ms.

**Test.** `IndexWaitTest`.

**Regression.** A model that checked 68bab073 found that `completeOnTimeout` starts a JDK thread, which retained the application's class loader.
The caller now waits itself (`ApplicationHostTest.waitForIndexLeavesTheContextClassLoaderCollectable`).

# `transactAsync` on a mirror blocked its caller for up to a second while the event loop was starved.

A model reading the client suspected it, and a test that steps the client's clock showed it.

**Cause.** The first attempt runs on the caller's thread, and opening a view yields to a starved loop.

**Fix.** While a view would yield, the attempt runs on the executor. A body that is already running when the starvation begins can still yield.

**Test.** `ApplicationHostTest.asynchronousTransactionDoesNotYieldOnTheCallersThread`.

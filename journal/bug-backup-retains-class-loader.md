# A closed `ContinuousBackup` kept the application's class loader from being collected.

A model reading the client suspected it, and a JVM that runs a backup in a class loader of its own showed it.

**Cause.** `ContinuousBackup` and `ClockSurvey` used `completeOnTimeout` and `orTimeout`. The first such call in a JVM starts the JDK's delay scheduler, a thread that never ends and inherits the context class loader.

**Fix.** Both wait on their own thread, with `Futures.waitForSuccess`.

**Test.** `ApplicationHostTest.continuousBackupLeavesTheContextClassLoaderCollectable`.

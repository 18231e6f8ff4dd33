# `backup --continuous` exited with 143 after SIGTERM, whether or not its last revision could be restored.

A model testing the operator's tools saw it. The JVM keeps the signal's code once its shutdown has begun. A signal is this command's normal end, so
its shutdown hook now halts with the command's own code.

Test: `ContinuousBackupTest.exitCodeAfterSigtermTellsWhetherTheBackupIsIntact`.

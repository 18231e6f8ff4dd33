# `backup --continuous` exited with 143 after SIGTERM, whether or not its last revision could be restored.

A model testing the operator's tools saw it. A model testing signals then saw 130 or 143 from the other commands too, and most printed no result or
truncated JSON. The JVM keeps the signal's code once its shutdown has begun. Only some write commands delayed that, and `index drop` did not.

`ShutdownDelay` is now the one signal handler of the process. It waits for commits in flight, lets streaming commands end after a whole row,
prints `CLOSED` for the others, runs the cleanups, and exits with the command's code. A stopped `server` exits with 0.

Its first form was a shutdown hook, which [aborted the other hooks](bug-flight-recording-after-signal.md).

Tests: `SignalTest` and `ContinuousBackupTest.exitCodeAfterSigtermTellsWhetherTheBackupIsIntact`.

# `backup --continuous` exited with 143 after SIGTERM, whether or not its last revision could be restored.

A model testing the operator's tools saw it. A model testing signals then saw 130 or 143 from the other commands too, and most printed no result or
truncated JSON. The JVM keeps the signal's code once its shutdown has begun. Only some write commands delayed that, and `index drop` did not.

`ShutdownDelay` is now the one shutdown hook of the process. It waits for commits in flight, lets streaming commands end after a whole row,
prints `CLOSED` for the others, runs the cleanups, and halts with the command's code. A stopped `server` exits with 0.

Cost: halting aborts the JVM's own hooks, so dump a flight recording with `jcmd` before the signal. A first attempt used `sun.misc.Signal`,
which the build refuses as an internal API.

Tests: `SignalTest` and `ContinuousBackupTest.exitCodeAfterSigtermTellsWhetherTheBackupIsIntact`.

# A flight recording of `-XX:StartFlightRecording` was empty after SIGTERM.

A model testing the store saw it with `server`; 0.4.0 wrote the recording. `ShutdownDelay` was a shutdown hook that halted the JVM to replace the
exit code of 143, which aborted the recorder's hook. The JDK has no public API that waits for the other hooks.

It now handles SIGHUP, SIGINT and SIGTERM with `sun.misc.Signal` and calls `System.exit`, which runs all hooks. It halts only if they take over 20 s.

javac warns of that API, and the lint profile fails on warnings. `@SuppressWarnings` has no effect on this one, nor has `-XDignore.symbol.file` together
with `--release`, and no dependency wraps the API. So its one user, `TerminationSignals`, has its own source directory and compiler execution.
Spotless and the errors of Error Prone and NullAway apply to it; only its warnings do not fail the build. The sources jar of `revmirror-cli` omits it.

Tests: `SignalTest.stoppedServerWritesItsFlightRecording` and `blockedShutdownHookDoesNotPreventTheExit`.

# Open: A flight recording of `-XX:StartFlightRecording` is empty after SIGTERM.

A model testing the store saw it with `server`; 0.4.0 wrote the recording. `ShutdownDelay` halts the JVM to replace the exit code of 143,
which aborts the recorder's shutdown hook. The JDK has no public API that waits for the other hooks.

Failed attempt: a handler of `sun.misc.Signal` could call `System.exit`, which runs all hooks. But javac warns of an internal API, `@SuppressWarnings`
does not suppress that, and the lint profile fails on warnings. Reflection would only hide the dependency from that check.

Test, expected to fail: `SignalTest.stoppedServerWritesItsFlightRecording`.

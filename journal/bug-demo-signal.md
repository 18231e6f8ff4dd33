# Ctrl-C on `demo` without `--json` printed `UNAVAILABLE` instead of `CLOSED`.

A model testing the store saw it, and that SIGTERM took 3.5 s. A progress line counted as an incomplete result, so the demo ran for the grace period
while its nodes exited. It now calls `ShutdownDelay.markOutputComplete` after each line, and before it reports a failure.

Test: `SignalTest.demoReportsTheSignalThatAlsoEndsItsNodes`.

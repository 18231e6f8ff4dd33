# `server` exited with 1 and `CLOSED` on a SIGTERM while it parsed its options.

A model testing the store saw it 0.1 to 0.3 s after the start. The systemd unit accepts only 0 and 143.
`Main` installed the signal handler, but only `ServerCommand.run` set the stop action. `Main` now sets it first if the first argument is `server`.
With options before the command's name, the command is unknown until they are parsed, and such a signal still gives `CLOSED`.

Test: `SignalTest.serverThatReadsItsOptionsStopsNormally`.

# A signal while `demo` formatted its nodes left its temporary directory.

A model testing the store saw it. The cleanup action was registered only after the format. `ShutdownDelay.runAtomically` now makes the exit wait
for both. It also covers the start of child processes and the creation of an output file, which could otherwise follow the cleanup.

Test: `SignalTest.demoThatFormatsItsNodesRemovesItsDirectory`.

# A node with a stalled disk never exited after SIGTERM.

A model testing the store saw it after `safe-to-stop`, whose sync probe blocks the log's thread. A commit had the same effect in 0.4.0.
`ServerCommand.stopNode` waited for the storage to close without a timeout. It now waits 20 s, logs an error and exits with 1, which is as safe as SIGKILL.

Cost: a node that needs more than 20 s to finish loading its data also exits with 1.

Test: `SignalTest.serverExitsAlthoughItsStorageIsBlocked`.

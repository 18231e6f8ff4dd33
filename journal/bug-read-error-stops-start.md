# Open: a read error in a checkpoint, log segment or state file stops every start of the node.

A model testing the nodes' storage suspected it from the code. With `EIO` injected by `strace`, the node exited with `STORAGE_FAILURE`,
although it recovers from wrong bytes in the same files.

f5b30dd5 treated a failed read as damage, set the file aside and recovered from the others. A model that checked it made the error transient: a single node then never
recovered, and with two of three nodes affected, the advised vouch lost all 100 saved rows although the files were intact. That is worse than an exit, so it was undone.
Untried: set a file aside only after a leader has offered the data that it holds.

Test: `DamageRecoveryTest.nodeWithAnUnreadableLogStarts`, an expected failure.

# A read error in a checkpoint, log segment or state file stopped every start of the node

A model testing the nodes' storage suspected it from the code. With `EIO` injected by `strace`, the node exited with `STORAGE_FAILURE`,
although it recovers from wrong bytes in the same files.

A failed read of an open file is now a `ReadFailedException`, which recovery treats as damage: it sets the file aside and, where needed,
recovers from the others. Failures to open a file, such as a missing permission, still stop the node, because they say nothing about the data.

Tests: `DamageRecoveryTest.unreadableFileIsRepairedFromAnotherNode` and `checkpointWithAnUnreadableChunkIsRebuiltFromTheLog`.

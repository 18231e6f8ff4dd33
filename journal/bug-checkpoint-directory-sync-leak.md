# A failed directory sync after a checkpoint's rename left a file that no retention deleted

A model testing the nodes' storage suspected it from the code of 0.4.0. When it was examined, the fix for oversized session tables already
deleted the file after any failure of `NewCheckpoint.commit`. The new test fails without that deletion.

Test: `DiskFailureTest.checkpointWhoseRenameCannotBeSyncedLeavesNoFile`.

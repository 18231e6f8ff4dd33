# Open: at the disk quota, a follower that downloads a snapshot while it writes a checkpoint fills its file system.

A model checking bulk deletes paused a follower repeatedly while the checkpoint alone took the default quota. In five of six runs the follower logged `No space left on device`, retried and caught up.
A log write at that moment would end the node. Version 0.4.0 fills the disk even without the pauses.

**Cause, from the logs and the code.** The stored checkpoint, the new one and the download each take 40% of the file system.

**Not tried.** The download outdates the node's own new checkpoint, so it could cancel that write.

**Test.** `CheckpointPacingTest.downloadAndOwnCheckpointDoNotTakeSpaceAtOnce`, an expected failure.

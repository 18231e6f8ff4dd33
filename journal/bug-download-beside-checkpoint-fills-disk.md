# At the disk quota, a follower that downloaded a snapshot while it wrote a checkpoint filled its file system

A model checking bulk deletes paused a follower repeatedly while the checkpoint alone took the default quota. In five of six runs the follower logged `No space left on device`, retried and caught up.
A log write at that moment would have ended the node. Version 0.4.0 fills the disk even without the pauses.

**Cause.** The stored checkpoint, the new one and the download each took 40% of the file system. A new file also began while a superseded one was still being deleted in steps.

**Fix.** A download waits for the running write, which is no longer paced, and later writes wait for the download. Both wait for pending deletions.

**Cost.** The download starts up to one unpaced checkpoint later.

**Rejected by reasoning.** Cancelling the running write would keep the follower's log above the quota, and growing writes refused, for the whole download.

**Tests.** `CheckpointPacingTest.downloadAndOwnCheckpointDoNotTakeSpaceAtOnce`, `checkpointsAroundADownloadNeedSpaceForOnlyTwoFiles` and `checkpointWaitsForTheDeletionOfASupersededOne`.

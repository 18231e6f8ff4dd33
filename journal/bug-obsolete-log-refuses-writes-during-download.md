# Open: A restarted follower's obsolete log stops growing writes during its snapshot download

A model testing quotas found it, also in 0.4.0. A follower was killed while its log exceeded the disk quota, and the others compacted.
From its restart until it had installed the snapshot, new rows got `QUOTA_EXCEEDED`: 67 s at 1 MB/s.

**Cause.** `Retention.getRequiredBytes` counts the log that the download will replace, and the leader applies that report.

**Rejected by reasoning.** Ignoring a downloading node, like one that is down, lets the data outgrow its disk during the download, also when it has the smallest quota.
A safe rule must compare its quota with the size of the snapshot and of the log after it.

**Test.** The expected failure `OverdueCheckpointTest.logThatADownloadWillReplaceDoesNotRefuseGrowingWrites`.

# A restarted follower's obsolete log stopped growing writes during its snapshot download

A model testing quotas found it, also in 0.4.0. A follower was killed while its log exceeded the disk quota, and the others compacted.
From its restart until it had installed the snapshot, new rows got `QUOTA_EXCEEDED`: 67 s at 1 MB/s.

**Cause.** `Retention.getRequiredBytes` counts the log that the download will replace, and the leader applied that report.

**Rejected by reasoning.** Ignoring a downloading node, like one that is down, lets the data outgrow its disk during the download, also when it has the smallest quota.

**Fix.** A peer whose last log index is below the leader's base index needs a snapshot. The leader compares that peer's quota with its own newest checkpoint and the log after it, if they are smaller than the report.
Heartbeats already carry that index, so no message changes.

**Limit.** The report still counts if the obsolete files and the download together would take 80% of the peer's space, because more data could keep the download from fitting.
It also counts for a peer of 0.4.0, which does not report its space.

**Tests.** `OverdueCheckpointTest.logThatADownloadWillReplaceDoesNotRefuseGrowingWrites`, which also checks that the data cannot outgrow the peer's quota, and
`QuotaRulesTest.reportStillCountsIfTheDownloadIsLargerOrWouldAlmostFillTheDisk`.

# `backup` and `compact` did not name a node's full disk as the cause of their failure.

A model testing the operator's tools saw it. Both wait for a checkpoint, and reported at their timeout only that it was missing.
`AdminClient` now appends each node's status detail, such as `its file system has too little free space`. The error codes are unchanged,
and both still retry until the timeout, because a node repeats a failed checkpoint.

Test: `AdminCommandsTest.backupAndCompactReportWhyTheCheckpointIsMissing`.

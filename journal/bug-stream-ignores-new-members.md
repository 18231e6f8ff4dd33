# A watch ended and a continuous backup stalled once all of their endpoints had been replaced.

A model testing the operator's tools read that `BatchStream` dialed only its configured endpoints. After three runs of `member replace`, a watch ended with
`UNAVAILABLE` and a backup retried the former nodes forever.

`StreamEndpoints` now adds the members that nodes report. A backup keeps them from one stream to the next, and downloads its snapshots from them too.
They are not saved, so a new process needs a current endpoint.

Test: `StreamFailoverTest.watchAndBackupFollowTheReplacementOfAllEndpoints`.

# A leader whose disk hung kept leading while a follower needed entries from that disk, and all commits stopped.

A model testing the nodes found it with three voters, also in 0.4.0.

**Cause.** A stalled leader transfers only after the followers have committed without it, and the lagging one waited for a log read.

**Fix.** The leader resigns if no log read ends and nothing commits for 32 election timeouts, while the healthy followers are a majority.

**Failed attempt.** 6fe41aec waited four timeouts. A model that checked it delayed each read by 2.5 s, and the leader resigned and won again in a loop (`leaderWithSlowReadsStays`).

**Open.** Reads of over 14 s still cause that loop if a follower's disk hangs too (the expected failure `leaderStaysIfNoOtherDiskCanWin`). Not counting that follower was not tried.

**Test.** `ElectionTest.leaderResignsIfItsDiskWithholdsEntriesFromAMajority`.

# A leader whose disk hung kept leading while a follower needed entries from that disk, and all commits stopped.

A model testing the nodes found it with three voters, also in 0.4.0.

**Cause.** A stalled leader transfers only after the followers have committed without it, and the lagging one waited for a log read.

**Fix.** The leader resigns if no log read ends and nothing commits for four election timeouts, while the healthy followers are a majority.

**Test.** `ElectionTest.leaderResignsIfItsDiskWithholdsEntriesFromAMajority`.

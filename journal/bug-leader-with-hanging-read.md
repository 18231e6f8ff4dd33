# A leader whose disk hung kept leading while a follower needed entries from that disk, and all commits stopped.

A model testing the nodes found it with three voters, also in 0.4.0.

**Cause.** A stalled leader transfers only after the followers have committed without it, and the lagging one waited for a log read.

**Fix.** The leader resigns if no log read ends and nothing commits for 32 election timeouts, while the healthy followers are a majority.

**Failed attempt.** 6fe41aec waited four timeouts. A model that checked it delayed each read by 2.5 s, and the leader resigned and won again in a loop (`leaderWithSlowReadsStays`).

**Second fix.** Reads of over 14 s still caused that loop if a follower's disk hung too: it answered heartbeats, but could record no vote. A follower no longer counts
once it has reported unsynced entries and no completed sync for 16 election timeouts. The rule only prevents a resignation, so it does not affect safety.
With such delays injected into real processes, the term rose by three within a minute before, and stayed afterward.

**Tests.** `ElectionTest.leaderResignsIfItsDiskWithholdsEntriesFromAMajority` and the four after it.

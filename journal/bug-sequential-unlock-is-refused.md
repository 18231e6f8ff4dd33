# An etcd `Unlock` that was sent after a stall was refused as delayed

A model found it by testing the fix for [abandoned calls](bug-abandoned-unlock-releases-next-acquisition.md). No release had it.

**How it showed.** A jetcd client with three endpoints locked and unlocked in a loop with one lease, and abandoned no call. After a stall of 1 to 2 s, its next `Unlock` failed with `ABORTED` and the lock stayed held:
after 7 of 8 pauses of the client, 6 of 8 stalls of its links, and 2 of 8 pauses of a follower.

**Cause.** Two estimates of the send time stayed early after the stall had ended.

- The ping that the client acknowledged first dated from before the stall, and the next one followed up to 250 ms later. jetcd sent its `Lock` through one connection, and the `Unlock` through another within that time.
- A paused follower received a forwarding token late, which moves each time back on the leader's clock by that delay.

**Fix.** A periodic ping that is due while another is in flight is sent at that one's acknowledgment, and no longer skipped. A node sends a refused `Unlock` once more, with the token that came with the refusal.
A call that the stall has delayed arrives before the new acknowledgment, and is refused with either token.

**Cost.** One more round trip to the leader for each refused `Unlock`. The rate of periodic pings keeps its bound.

**Limits.** An `Unlock` that is sent into a stall, or less than a round trip after its end, still looks like an abandoned one if its lease has locked through another connection meanwhile.

**Tests.** `WriteGateTest.callThatFollowsTheEndOfAStallByARoundTripCountsAsUndelayed`, `EtcdAbandonedLockCallTest.refusedUnlockIsCheckedAgainWithTheTokenOfTheRefusal`.

With both changes, that run refused none, and neither did three such clients in 60 more pauses of a follower. With the first alone, they had 3 refusals in 30 pauses, on busier CPUs. The machine was shared.

# An abandoned etcd `Unlock` released the next acquisition of its lock

A model found it with jetcd, whose calls have no deadline and continue after their caller has stopped waiting.

**How it showed.** An `Unlock` went to a paused node. The client locked again with the same lease through another node, at once or after a second `Unlock`.
When the node resumed, it deleted the key, and a third client acquired the lock too. That happened in all four combinations with two paused nodes. etcd 3.4.23 did the same in three of them; in the fourth its call failed.

**Cause.** `Unlock` names only the key `NAME/LEASE`, which all acquisitions with one lease share.

**Fix.** The [pings](bug-late-etcd-write-after-stall.md) show that a call arrived after a stall, and when that began. The node passes this time to the leader, relative to the deadline, which is already converted to the leader's clock.
The leader remembers the last lock calls of 32,768 keys (`RecentLockCalls`), and refuses the `Unlock` with `ABORTED` if the key was requested *again* since then.

The first version still failed once in each of two runs of the four combinations. The likely cause is a resumed leader that failed the call with `UNAVAILABLE`, which jetcd repeats as a new call.
A late `Unlock` now fails with `DEADLINE_EXCEEDED` instead, and a round trip that spans a pause no longer shortens the next stall. All 16 trials then passed, and one of them ended that way.

The other options were compared by case analysis.

| Option | Against it |
|---|---|
| A key for each acquisition | Exact after a second `Unlock`, but a `Lock` that finds its key must return that key. It differs from etcd's keys, and a node of 0.6.0 would queue a repeated call behind its own key. |
| Put the key at each `Lock`, and unlock by its mod revision | The node reads that revision only after the stall. Java guards of a holder would fail. |
| Read, ping, and then delete conditionally | It detects only a canceled call, and costs two round trips. |
| Refuse every delayed `Unlock` | The lock stays held after each stall, also if its lease is used once. |

**Cost.** Up to about 3 MB of the leader's heap. An `Unlock` that was sent into a stall *after* a repeated `Lock` through another connection is refused too, since it looks the same. Its caller must repeat it.

**Open.** A new leader has no record of earlier calls. Refusing whatever began before its term would fail each `Unlock` that waits through an election. A call that jetcd sends again after a broken connection is new to the node.
A delay below about a second is not detected, and neither is one before a node or leader of 0.6.0.

## A `Lock` that was canceled during its takeover kept the key

A repeated call first finds the key of an earlier one, and then puts it again. If it was canceled in between, it left the key to the earlier call, whose node might be dead. The key then acquired the lock for nobody.
It now deletes the key at the mod revision that it found, if its node had applied that revision when the call arrived. If its put has an unknown outcome, the key can still stay until the lease ends.

The first version lacked that condition, so a canceled call could delete the key of its repetition, which failed with `ABORTED`. Ten jetcd contenders with random deadlines of up to 50 to 300 ms showed it:
3 of about 30,000 failed calls, against 0 of 30,000 before the change and 0 of 72,000 with the condition. Six clusters of three nodes shared 12 CPUs. No unit test covers the condition.

The later steps of a `Lock` also used the connection's `WriteGate` from other threads than the channel's. They now run on its loop. That was found by reading, and has no test.

**Tests.** `EtcdAbandonedLockCallTest`, in which `delayedUnlockLeavesAnAcquisitionOfTheFormerLeader` is an expected failure.

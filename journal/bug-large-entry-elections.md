# Open: a large entry causes elections if it takes longer than the election timeout to reach a majority.

A model testing slow links found it. With 5 Mbit/s shared by three nodes, a put of 1 MB raised the term to 12 and ended with
`OUTCOME_UNKNOWN`. The entry was discarded, and the next write, 6 s later, succeeded.

**Cause.** Heartbeats queue behind the entry on one connection, and Raft counts only whole messages as contact.

Counting [partial messages](bug-partial-message-as-silence.md) on the link repairs a slow minority, but did not change this result. Raft's timers
would have to count them too, on followers and in check-quorum.

We tried that: a follower restarted its timeout at each part of a message from its leader, and repeated its last response. The test below still failed. Its link delivers 64 KiB every 393 ms,
so the first part can follow the last heartbeat by more than the timeout allows. By reasoning, it would also not suffice with three nodes: the leader's pings wait behind the entry too, so a follower
[replaces it as slow](slow-leader.md). The change was dropped. A fix needs heartbeats on the link's other connection, which name the follower's matched index, and a replacement rule that disregards one large entry.

That repair has a cost on node links of 1 to 2 Mbit/s: a large put is now saved, but small ones failed for 17 to 34 s, where 0.4.0 delayed them by 12 s and lost the large one.

**Test.** `SlowTransferTest.largeEntryCausesNoElectionIfTheMajorityNeedsASlowLink`, an expected failure.

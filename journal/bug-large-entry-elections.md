# Open: a large entry causes elections if it takes longer than the election timeout to reach a majority.

A model testing slow links found it. With 5 Mbit/s shared by three nodes, a put of 1 MB raised the term to 12 and ended with
`OUTCOME_UNKNOWN`. The entry was discarded, and the next write, 6 s later, succeeded.

**Cause.** Heartbeats queue behind the entry on one connection, and Raft counts only whole messages as contact.

Counting [partial messages](bug-partial-message-as-silence.md) on the link repairs a slow minority, but did not change this result. Raft's timers
would have to count them too, on followers and in check-quorum. That was not tried, because it would also keep a leader whose own link is slow.

That repair has a cost on node links of 1 to 2 Mbit/s: a large put is now saved, but small ones failed for 17 to 34 s, where 0.4.0 delayed them by 12 s and lost the large one.

**Test.** `SlowTransferTest.largeEntryCausesNoElectionIfTheMajorityNeedsASlowLink`, an expected failure.

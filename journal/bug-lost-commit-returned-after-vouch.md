# A write whose reply arrived after a `vouch` had lost it returned as saved, and later reads of the process lacked it without an error.

A model read it from the code. It showed on real processes with two mirrors in one JVM: a proxy held the replies to one for 5 s, while the other read the kept history (P6).

**Cause.** Only a floor that was itself lost refused the process, and the other mirror had raised it above the skip. Each client also kept its own list of skipped ranges.

**Fix.** The clients of a process share the ranges with the floor (`ClusterFloor`). Once one sees a revision that is known to be lost, all refuse reads and transactions
with `HISTORY_MISMATCH`. A new leader is also checked against the floor at its reply, not at the request.

**Rejected.** Lowering the floor to the lost revision: the mirror would keep its read permit and never confirm a barrier.

**Tests.** `VouchRevisionTest.lostCommitThatReturnsAfterAReadOfTheKeptHistoryRefusesTheProcess`.

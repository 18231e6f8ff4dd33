# Transactions that read with `reverse().limit(1)` and appended caused a retry storm.

Found by a model testing transactions and indexes.

**Symptom.** 200 threads took 20 attempts for each commit, against 2 with a forward scan.

**Cause.** Lock queues are identified by the start of a range. What a limited reverse scan has read starts at the last row, which moves with each
commit, so the contenders held leases in different queues.

**Fix.** A range without a queue at its start joins a queue with the same end. An [escalated](bug-range-read-starves.md) retry locks its exact ranges.

**Test.** `OverlappingLeaseTest.appendersThatReadTheLastRowRetryOneAtATime`, which failed without the fix. Four real mirrors with 50 threads each
then took 2.2 attempts for each commit, and at most 3.

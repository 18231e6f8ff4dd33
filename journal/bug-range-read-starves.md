# A transaction that read a range or an index entry never committed while one row in it was hot.

Found by a model testing transactions and indexes.

**Symptom.** Beside four threads that updated one row, a body of 20 ms that read the 40 rows of its owner ended with `CONFLICT` after about 400 attempts.

**Cause.** A lock queue is identified by the start of its range, so leases on a key and on a range that contains it ran together, and a holder was
never deferred. A narrow range lock also hid a wider one.

**Fix.** The lease after a wasted one is escalated: it defers other holders and commits that have already waited once, and it is found whatever
other locks are nearer. A deferred holder keeps its locks. Otherwise its whole queue would get leases at one revision, and all but one would conflict.

| Rejected by reasoning | Why |
|---|---|
| Also lock the row that conflicted | With several hot rows, each attempt loses to another one |
| Make all overlapping locks exclude each other | A key's lock does not know the row's index positions, and every commit would pay for the search |

A model that checked this fix starved the reader again, with 40 writers of overlapping ranges: they wasted each other's leases, so most were escalated, and
an escalated holder was never deferred. An escalated lease now defers every commit with a later deadline. In the test's simulation of that load, the reader
went from 0 to 40 commits in 10 s.

**Still open.** Those writers, whose ranges share neither start nor end, take about 9 attempts for each commit (8 before). The test has an expected failure for that.
Granting overlapping range locks one at a time lowers it to 1.7, with 9 to 15% fewer commits. In the test's simulation, each variant harmed other transactions, so none was kept:

| A range lock waits for | Result |
|---|---|
| Every held lock that overlaps it | A reader of two busy prefixes commits 5 times in 10 s instead of 833. |
| Also every earlier request that overlaps it | Through that reader, writers of one prefix wait up to 2 s instead of 59 ms for bodies of 500 ms on the other. |
| Only held locks of earlier requests, even if only where neither range contains the other | Transactions whose ranges share one key that nobody writes wait up to 6 s instead of 23 ms for such bodies, with which they never conflict. |

A lock would have to know what its holder will write, and the conflicted attempt shows only what it wrote from stale reads.

**Cost.** Writers of the hot row wait for the reader's body, as they do if it reads the row by key. Leases that are not wasted behave as before.

**Test.** `OverlappingLeaseTest`. Seven of its eight cases with a reader failed without their fix; the one with a body of 1 ms passed.
On real processes, both readers then committed at their third attempt.

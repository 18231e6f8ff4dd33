# An id whose history search took over 4 s never resolved

A model testing the core found it on real processes. On two processors with 950 MiB of log, 32 concurrent resolutions all timed out after 40 s.
One at a time they took 0.8 s each.

**Cause.** The client abandons a request after 4 s and repeats it. The leader started a new search for each repetition, and neither canceled the old one nor kept its result.

**Fix.** `HistorySearches` runs one search per id. A request that has waited for 2 s gets `OVERLOADED`, which clients of 0.6.0 repeat too, and the repetition
joins that search. A search or its undelivered reply is dropped 4 s after the last request. The 32 ids now resolve in 13.9 s.

A longer timeout in the client was rejected by reasoning: it would not help older clients, nor cancel anything, and that timeout detects half-open connections.

**Cost.** Each repetition takes one empty log entry. A new leader starts the search again.

**Tests.** `CommitOutcomeTest.repeatedRequestsShareASearchThatOutlastsThem` and `searchEndsAfterItsLastRequest`.

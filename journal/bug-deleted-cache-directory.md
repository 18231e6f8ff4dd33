# A running mirror never created its deleted cache directory again, so its next start downloaded a snapshot.

A model testing the client found it.

**Cause.** `CacheLog` created and locked the directory only once. Appends to the unlinked log succeeded, so the mirror noticed nothing until its next snapshot.

**Fix.** Each new log segment creates and locks the directory. Every second the mirror checks that its snapshot and open segment exist, and treats a missing one as a failed write.

**Tests.** `CacheLogTest`, `CacheDeletionTest`.

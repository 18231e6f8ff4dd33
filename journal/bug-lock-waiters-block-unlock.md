# A lock was never released once 1,023 calls of its holder's connection waited for it

A model found it with one jetcd client and 1,100 tasks. `Unlock` and `LeaseRevoke` got `too many requests`, while the open keep-alive stream renewed the lease.

**Cause.** All calls of a connection shared one limit of 1,024, although some last until the client makes another.

**Fix.** Streams, `Lock` calls and the other calls each have that limit. A connection can therefore have 3,072 calls, all charged to the memory budget as before.

**Test.** `EtcdIdleClientsTest`, and `EtcdServerTest` for the other two limits. The latter filled a connection with streams and expected a refused put; it now fills it with puts for that.

# Not reproduced: a mirror might serve or keep a cache whose commits a vouch has lost.

A model testing the client library listed it as untested. In a simulation with real nodes, the mirror downloaded a snapshot and served the kept history.
A cached copy is served only after a probe has confirmed its history hash and digest.

**Test.** `VouchRevisionTest.mirrorWhoseCacheHasALostCommitLoadsTheKeptHistory`, which passed without a change.

# Open: a client before 0.5.0 that has seen a commit that a `vouch` loses continues to read the kept history.

A model checking the [refusal of lost revisions](bug-lost-revision-looked-confirmed.md) found it. With the library of 0.4.0, mirrors and store clients read and wrote after the vouch.

**Cause.** Such a client only compares its floor with the store's revision, which the skip puts above every lost one.

**Partial fix.** The leader refuses any commit whose `readRevision` was skipped, with `FUTURE_REVISION`. Without reads that field is the sender's floor,
so its writes are refused until a read raises the floor.

**Why reads stay open.** No read request carries the floor. A subscription has the mirror's applied revision, but a mirror that never served it, or loaded it from its cache,
sends the same request and must reload. Refusing those would refuse a cached mirror after every restart.

**Tests.** `VouchRevisionTest`, with the protocol of 0.4.0: `leaderRefusesAWriteOfAnEarlierClientThatSawALostRevision`, and
`earlierClientThatSawALostRevisionRefusesReads`, an expected failure.

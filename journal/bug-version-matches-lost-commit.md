# Open: after a `vouch` that loses commits, later writes give a row the `version` of a lost commit.

A model testing vouches found it on real processes. The kept row had version 1, and a lost revocation version 2. A reader's etcd comparison
[renumbered](bug-guard-matches-abandoned-write.md) the row, and `version = 2` then matched the unrevoked value.

**Fixed part.** A renumbering added 1 to the version. It now keeps it, so it makes no comparison of a version true. `revert` takes a renumbered row of version 1 as created, which only records that it exists.

**Open part.** An ordinary put also reaches version 2, and an abandoned write can have it already. A version does not tell when it was read, so the store cannot separate the two callers.
In etcd too, a version repeats after a delete and a put.

**Rejected.** Raising the version to the commit's revision at the first write after a vouch. The lost keys are unknown, so every row would jump, and `version` would no longer count writes.

**Tests.** In `EtcdAmbiguousRevisionTest`: `renumberingDoesNotProduceTheVersionOfALostCommit`, and the expected failure `laterPutDoesNotProduceTheVersionOfALostCommit`.

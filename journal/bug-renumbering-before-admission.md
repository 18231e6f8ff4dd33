# An expired commit, or one of a revoked identity, renumbered the row of its guard.

A model checking the vouch fixes suspected it of etcd comparisons. It held only for native commits, which then failed with `GUARD_FAILED`. Their own writes never applied.

**Cause.** `CommitHandler` checked the deadline and the revocation only before the request's own changes. `ProcedureCall`, which runs etcd requests, checks them before a renumbering too.

**Fix.** Both kinds of commit pass the same check.

**No bug.** A reader's etcd comparison can renumber a row that it may read. The store is the author, the value and the version stay, and the new revision is never ambiguous.
Without it, the comparison would report a row as unchanged since a lost commit.

**Tests.** `RowRenumbererTest.commitThatIsNotAdmittedRenumbersNoRow`, and `procedureThatIsNotAdmittedRenumbersNoRow`, which passed before.

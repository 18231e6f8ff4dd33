# `revert --yes` restored a grant that had been revoked through an index query, through etcd, or by a 0.3.0 application.

A model testing the operator's tools let a job delete one of a user's grants, revoked the user's other grant, and reverted the job. Only native
deletes of 0.4.0 record a key or range that has no row. The other revocations commit just the deletes of the rows that they find.

| Option | Verdict, by reasoning |
|---|---|
| The leader records the ranges that a deleting commit read | It changes the commit path, and does nothing for history that is already saved. |
| Never restore an absent row or an index entry by default | Safe, but the plain revert of a job that deleted rows would do nothing. |
| Skip such rows after any later deletion | The same on a busy store. The operator would override it without a review. |
| Infer the possible scope of each later commit | Chosen. `RevocationDetector` has the rules, and `--include-possibly-revoked` overrides them. |

The rule for keys covers every deletion of a prefix, or of a key range within a table, that found a row, whichever client sent it.

Cost: an ordinary later delete or update also makes a revert skip rows, such as all rows with the same status in an index by status. The replay
parses each selected value for each index, and looks up each created key if the job deleted rows.

Still open, because the history is the same as without a revocation, or as after an unrelated write:

- A revocation that finds no row. An empty etcd delete could be recorded only by taking a revision, which etcd does not.
- One that selects by a filter or a range of strings, and removes no adjacent row and no entry with the same first field.
- An etcd delete of a key range that is no prefix and finds rows only in other tables.

In the original case, the grant that was revoked by an empty etcd delete is skipped only because another user's revocation deleted the adjacent key.

Tests: `PossiblyRevokedTest`, whose `revocationThatFindsNoRowIsKept` is an expected failure.

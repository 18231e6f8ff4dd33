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

- A revocation by query that finds no row.
- One that selects by a filter or a range of strings, and removes no adjacent row and no entry with the same first field.

No rule in `revert` can close these. Take two runs in which a job deletes ann's only grant. In the first nothing follows, and the revert must
restore the grant. In the second an application queries her grants to delete them, finds none and commits nothing. The log, the backup and the rows
are equal, so every rule gives both runs one result. Leaving the row whenever a revocation is possible therefore means never restoring a deleted row.

Recording more does not close them either. These options were judged by reasoning, and not built:

| Option | Verdict |
|---|---|
| Record the reads of transactions without writes | An application that reads its mirror and starts no transaction for an empty result sends nothing. A permission check has the same reads, so each user whom the job locked out would count as revoked. |
| Restore absent rows only with `--plan` | `revert --yes` would no longer undo a job's deletes. The plan holds no more evidence than the preview. |

An etcd delete does reach the leader, which [records its range](bug-revert-after-empty-etcd-delete.md).

Tests: `PossiblyRevokedTest`, whose `revocationThatFindsNoRowIsKept` is an expected failure.

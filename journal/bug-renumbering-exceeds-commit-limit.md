# With `max-commit-bytes` at 8 MiB, a renumbering could exceed the limit on every retry.

A model testing vouches found it on real processes: a one-byte put with guards on eight rows of 1,048,566 bytes always failed with `COMMIT_TOO_LARGE`.

**Cause.** `RowRenumberer` left out the overhead of the next change when it tested whether a row fits.

**Fix.** It asks `CommitBudget`, which charges the change with the same sum.

**Test.** `RowRenumbererTest.oneRetrySucceedsAtTheHighestCommitLimit`.

# After a job deleted a whole table, one delete in the next table made `revert` skip every row.

A model checking the revert fixes deleted `grants/`, then put and deleted `jobs/1`. No surviving row separated that key from the grants, so all counted as possibly revoked.

A deleted key now stands only for ranges within its first path segment, and for each of its prefixes under which no row survives. That still covers every
prefix deletion that found a row. Cost: an etcd delete of a range that is no prefix, and that found rows only in other tables, is not detected. Its commit
equals that of the unrelated delete. A key without a slash, or a store without another row, keeps the unbounded rule.

Rows that the revert had restored did not count as surviving either. They count now. A deletion directly next to the rows that remain absent still withholds all of them.

Tests: `restoredRowSeparatesTheRemainingRowsFromALaterDeletion` and `PossiblyRevokedTest.deletionInAnotherTableCountsOnlyIfNoRowSurvivesUnderACommonPrefix`.

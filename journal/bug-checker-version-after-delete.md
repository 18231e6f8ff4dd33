# Not reproduced: a checker of recorded histories reported wrong row versions in every run.

A model that recorded clients' requests under faults saw mismatches in reads, exports and final rows, also without faults.

**Cause.** The checker was wrong. A commit that deletes a key and puts it again creates a new row, with version 1 and a new `createRevision`.
The checker's model kept both from the old row.

**Check.** Two models corrected the checker independently and alike, and a third reviewed the first correction. On one record it reported 602 violations
before and none after, with no comparison relaxed. Each of its 40 checks fails on a corrupted record.

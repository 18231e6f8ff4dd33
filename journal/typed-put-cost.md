# A typed put without the second encoding

**Problem.** To learn whether the mapper had [omitted a member](implied-members.md), each put encoded its value again with every member. That raised a record's put from 0.7 to 1.1 µs.

**Rule.** The put already reads its row back. The record decoder declines a row in which an absent member has a value, and the check of any other class compares the row with the complete encoding.
If either accepts the row and it equals the value, nothing was omitted. A merge qualifies only if it returned the mapper's own encoding.

The other option was to inspect the class for `@JsonInclude`. It was not built: mix-ins, overrides, filters and subtypes would each need a rule, and a missed one loses index entries.

**Result.** `CodecCost` alternated both versions in one JVM, on 12 CPUs of a shared machine. These are the ranges of three runs' medians, in ns.

| | Replace, before | After | Merge, before | After |
|---|---|---|---|---|
| A record of 5 members | 1,085–1,141 | 687–725 | 2,014–2,123 | 1,414–1,471 |
| A record with a list | 905–1,006 | 585–614 | 1,639–1,807 | 1,211–1,294 |
| A bean of 5 members | 1,957–2,030 | 1,655–1,740 | 4,065–4,195 | 3,547–3,652 |
| A set of 1,000 records, in µs | 1,002–1,028 | 799–807 | 1,753–1,761 | 1,331–1,348 |
| A record with two omitted members | 6,604–6,834 | 6,756–6,912 | 9,569–9,802 | 10,325–10,393 |

The last row is 2 to 8% slower. The new version also had the [markers that depend on their value](bug-markers-outlive-edits.md), and the two changes were not timed apart.

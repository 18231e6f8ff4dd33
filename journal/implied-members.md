# Members that the mapper omits

## Problem

An index needs `"admin":false` in the row, although `@JsonInclude(NON_DEFAULT)` omits it. A set update needs the opposite: its argument is what the mapper writes, `{"user":"bob"}`,
and it may come through a table of strings, the command line or an older application. 0.6.0 chose between the two forms by the writer's index catalog, which gave
[missed rows](bug-index-misses-omitted-member.md) and [missed removals](bug-set-removal-misses-element.md).

## Options

They were compared by counterexamples. Only the last was built.

| Option | Counterexample |
|---|---|
| The leader validates the catalog that decided an encoding, and a filtered catalog says so | An index created later misses the earlier rows. Under an index, an element still has a second form. |
| Always store every member | Every removal with the mapper's form misses, also from applications that work today. |
| The same, and a missing member equals `false`, 0 and empty | Removing `{"user":"bob"}` deletes the grant `{"user":"bob","door":0}`. For a bean whose `active` starts as true, it removes the inactive element and misses the active one. |
| The same, and the leader refuses such a removal | Working programs get errors, and the bean's element is still missed without one. |
| Store every member outside arrays, and the mapper's form inside | An index on `/members/admin` needs the catalog again. |
| A member such as `"$omitted"` that lists them | Breaks `additionalProperties: false` and other readers. |
| **Always store them, and mark them with whitespace** | A tool that reformats the row drops the markers. The row is then like one of 0.6.0; see below. |

The leader cannot tell from `{"user":"bob","admin":false}` whether `false` was a default. Only the class knows, so that fact has to be in the row or in the argument.
The marker puts it in both, without a change to the protocol, to schemas or to what any parser reads. Two spaces before the colon and none after it is a layout that we know from no formatter.

## Rule

- A put adds each omitted member that contains a scalar. Nulls and empty collections give no index entry, and a schema may refuse them, so they stay omitted.
- A member is marked if the value decodes to the same without it, or if the class requires it. `MarkerCandidates` tests that by decoding.
- A merge keeps the marker of each unchanged member, and the leader [restores those that an older client drops](bug-implied-markers.md).
- A missing, a null and a marked member are equal. Otherwise values compare as before, so `false` still differs from a missing member.
- A typed table completes and marks the argument too. It therefore matches unmarked elements in either form, and in the mixed forms that merges left.
- An update that could mean an unmarked element is refused, and [a marker holds only for its value and subtype](bug-markers-outlive-edits.md).

The first version marked every omitted member. An existing test showed the mistake: `NON_DEFAULT` on a field omits `false` even if the field starts as true, and
the marked element then equaled `{}`, the opposite value. The second version also marked a member whose omission decodes to null, which [equated a boxed 0 with null](bug-implied-markers.md).

Only the leader evaluates updates, and the log holds their results, so nodes of different versions cannot diverge. A leader of 0.6.0 compares by its own rule,
but this library connects only to newer nodes.

## What remains

See [the later fixes](bug-markers-outlive-edits.md#what-remains).

## Cost

`CodecCost` alternates 0.6.0 and this version in one JVM. These are the medians in ns of one run on 4 cores of a busy machine, before and after.

| | Read | Replace | Merge | Merge with an unknown member |
|---|---|---|---|---|
| A record of 5 members | 125, 135 | 697, 1,138 | 1,270, 2,035 | 6,748, 7,843 |
| A bean of 5 members | 2,005, 1,868 | 1,706, 1,956 | 2,674, 4,105 | 9,853, 13,127 |
| A record with two omitted members | 1,421, 54 | 1,947, 6,044 | 2,762, 9,239 | 5,987, 12,077 |
| A set of 1,000 records, in µs | 208, 219 | 792, 1,008 | 1,292, 1,923 | 8,098, 9,167 |

Each put encoded once more to learn whether anything is omitted; [the read-back now tells that](typed-put-cost.md). A row with omitted members is larger, and the record decoder now accepts it.
A replacement no longer costs a `StoreClient` a request for the catalog.

# Markers of implied members were lost or wrong

Found by a model that tested the first version of [implied members](implied-members.md), before any release had it.

| Symptom | Cause | Fix |
|---|---|---|
| A removal succeeded and kept `{"user":"bob","active":true}`, after a merge through `JsonNode` or an older class | A merge built each changed object without markers | An unchanged member keeps its marker |
| The same after a merge by a 0.6.0 client | It re-encodes the row without spaces | The leader restores the markers; see below |
| Removing `door: null` deleted `door: 0`; an addition was lost, and a false guard held | A member was marked if its omission decoded to null | Only if it decodes to the same value |
| Removing the active element deleted the inactive one | If the mapper's form of the row did not decode, every omitted member was marked | Each kind of member is then tested by itself |
| `requireValue(pointer, null)` failed on an omitted member | The guard ignored the marker of the member itself, and top-level members had none | Both are used |
| A put failed for an omitted `Instant.MAX`, or a getter named like the type id | Every omitted value had to be encodable, and equal duplicates were refused | Only that member stays omitted; equal duplicates are stored once |
| A typed addition lacked an indexed member | It got only what the mapper omits, and ignored a member's `@JsonTypeInfo`, root names and sorted sets | It gets every member that its class decodes |

## The 0.6.0 client

| Option | Result |
|---|---|
| A marker that its merge keeps | It keeps members, their order and number text. `true` has one text, any order is also some class's plain order, and a further member breaks schemas and makes that merge refuse edits. |
| The leader refuses a removal if an element has any further member | `{"user":"bob","active":true}` cannot be told from `{"user":"bob","admin":true}`, so ordinary removals of absent elements would fail. |
| The leader restores markers in every put | A put of text by a current client would not read back as written. |
| **The leader restores them in the puts of older clients** | Built, in `MarkerTransfer`. |

It acts only if the previous row has a marker and the new value is compact JSON, and it adds only those spaces. An older client that puts such a value as text reads it back with the spaces.
The log holds the result, so no format changes. The first version gave a changed object no markers if an equal twin of it stayed in the array; the property test found that.

A model then found four faults in it. A guest that was activated while an employee was removed inherited the employee's marker on `"active":true`, so removing the inactive guest deleted the active one.
A changed object now gets no marker for a member whose marked values differ between the objects at its path. A put of exactly 1 MiB was refused, a huge exponent threw, and escapes in names were rewritten;
each of those values is now stored as it was put, without markers. [Later fixes](bug-markers-outlive-edits.md) bound markers to their subtype, and replaced the trees by offsets.

## Cost

In one run of `CodecCost` on 4 cores of a busy machine, a record with two omitted members took 6.5 instead of 5.7 µs to replace and 9.7 instead of 7.9 µs to merge.
It reads in 123 instead of 55 ns, because its top-level members now have markers. Classes without omitted members changed by less than 10% in either direction.
The leader scans the previous value of each put of an older client, and parses both values if it has a marker. That was not timed.

**Tests.** `SetUpdatePropertyTest` runs seeded puts, merges and set updates on six classes with both Jackson versions. Also `ImpliedMembersTest`, `JsonUpdatesTest`, `MarkerTransferTest` and `StoreNodeTest`.

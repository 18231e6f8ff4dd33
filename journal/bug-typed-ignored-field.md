# Open: a merge drops a change of an unwritten member if no name links it to its field and the field holds a converted value.

**Found** by models testing typed transactions, also in 0.4.0. The put succeeds, and a read gives the old value.

**Cause.** The comparison made the mapper encode unwritten members, so it depended on names and annotations. It missed builders, delegating creators,
renamed creator parameters, fields of another name, and ignored fields that are `transient`, inherited or objects. A wider encoding [was undone](bug-typed-wide-comparison.md).

**Fixed** for fields that hold a stored string or number. `FieldComparison` finds by reflection the fields in which the put's value differs from the
decodings of both the previous and the merged row. `DependencyProbe` then decodes the row with sentinels in place of its unwritten scalars, and the merge is
refused if one arrives in such a field. The encoding remains for declared members that the row lacks, for salted ones and for the index check of reads.
It has scalar `@JsonIgnore` fields that the mapper decodes, and write-only getters of collections.

**Cost.** On a loaded machine, decoding and merging a row with unknown members took 21 µs instead of 9 µs for 41 bytes, and about 100 ms instead of 13 to 23 ms for 5,000 elements.
A class that clears such a field after parsing it is refused, as is at random one whose setter adds one of few random values. Neither can be told from an assignment.

**Attempts.**

| Rule | Result |
|---|---|
| A field is fed if it differs without the member, and is equal in two decodings with it | Not built: it misses a member stored with its initial value, and includes counters of setter calls and lazy caches within a fed object. |
| The same with another value for the member, and a control decoding afterwards | It also found booleans, enums, hashes, references and added elements, but refused valid merges of a class with an unrelated random bit. |
| In addition, assigning the member to an existing instance must alter the field | It still refused 5 of 100 valid merges with a random bit in a `@JsonUnwrapped` object, and every merge after a set of dirty members was cleared. |

**Tests.** `UnwrittenMemberCheckTest` and `DependencyProbeTest`.

| Open case | Cause | Expected failure |
|---|---|---|
| A boolean, enum or resolved reference | It cannot hold a sentinel. | `refusesAChangeOfAnIgnoredFieldWithAPrefix`, `refusesAChangeOfABooleanThatACreatorReads`, `refusesAChangeOfAnEnum`, `refusesAChangedReference` |
| An added element | No stored value is displaced. | `refusesAnAddedElement` |
| A salted field, or one that a changed written member feeds too | The two decodings differ. | `refusesAChangeOfASaltedField`, `refusesAChangeOfAFieldThatAChangedWrittenMemberFeeds` |

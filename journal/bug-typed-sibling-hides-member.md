# A typed read accepted an element without its indexed computed member beside other elements, so a query missed the row.

**Found** by a model testing typed reads. In `[{"type":"domain","domain":"y"},{"type":"email","email":"b@x"}]` the second element computes the domain `x`,
and a query for `x` found nothing. 0.4.0 refuses that read.

**Cause.** `ComputedMembers` compared the number of objects that compute the member with the number of all objects that store it. Its exemption also
covered the whole index field, and so hid a default or converted value in a subtype that has the member as a component.

**Fix.** Both sides count every subtype, and the count is repeated for each group of objects with equal stored and decoded scalars (`ObjectGroup`).
Array indexes cannot pair them, because a set reorders its elements. The row must still have the index keys of the members that are not computed.

**Failed attempt.** Grouping by every scalar that occurs on both sides refused a valid row in which one element stores another's default. A scalar now
counts only if both sides have it equally often.

**Tests** in `ApplicationCodeTest`: `refusesAnAbsentComputedMemberThatAnotherElementStores`, `refusesAChangedComponentThatAnotherElementComputes` and
`readsAnOutdatedComputedMemberBesideAnyValidElements`.

## A duplicate or outdated element

**Found** by a model testing typed reads, also in 0.4.0. A `Set` whose elements convert `email` to lower case read
`[{"email":"C@Z","domain":"z"},{"email":"C@Z","domain":"z"},{"email":"A@X"}]`, and a query for the domain `x` found nothing.
An element that stores a value for which its getter now returns null had the same effect.

**Cause.** `ComputedMembers.hasExcessResults` counts both stored duplicates, while the set keeps one. The converted values keep `ObjectGroup.splitByValues` from separating the elements.

**Fix.** If the counts pass, `probeAbsentResult` decodes the row with only the elements that lack the member, and refuses it if they compute one of the row's results.
A result that the row also has without any stored element does not count, because a constructor may add an element.
The extra decoding happens only for a row that lacks an index key of its decoded value, and only for elements that differ from the encoding of every decoded one.

A model compared 30,000 random rows of up to five elements with an oracle, with the same results under Jackson 2 and 3. Wrongly accepted rows fell from 502 to 0 for a `Set`,
and from 172 to 0 for a `List`. Before and after, the counts refused 14 sets with an outdated value and duplicates without a result; a query for their decoded value does miss them.

**Failed attempt.** Decoding only the groups of `splitByValues` that have a result still accepted 55 of those sets: a dropped duplicate can put an element and its decoding into different groups.

**Limit.** If the class rejects the partial row, as for a minimum size, the read is refused only if the decoding dropped an element. An
[outdated stored value](bug-typed-varying-members.md#open-cases) can then still offset an absent one.

**Tests** in `ApplicationCodeTest`: `refusesAnAbsentComputedMemberBesideADuplicateElementOfASet`, `refusesAnAbsentComputedMemberBesideElementsThatDecodeEqually` and
`refusesAnAbsentComputedMemberBesideAnOutdatedOneWithOnlyConvertedValues`. Expected failure: `refusesAnAbsentComputedMemberBesideAnOutdatedOneThatTheClassRequires`.

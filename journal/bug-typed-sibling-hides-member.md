# Open: a typed read accepts an element without its indexed computed member beside some duplicate or outdated elements, so a query misses the row.

**Found** by a model testing typed reads. In `[{"type":"domain","domain":"y"},{"type":"email","email":"b@x"}]` the second element computes the domain `x`,
and a query for `x` found nothing. 0.4.0 refuses that read.

**Cause.** `ComputedMembers` compared the number of objects that compute the member with the number of all objects that store it. Its exemption also
covered the whole index field, and so hid a default or converted value in a subtype that has the member as a component.

**Fix.** Both sides count every subtype, and the count is repeated for each group of objects with equal stored and decoded scalars (`ObjectGroup`).
Array indexes cannot pair them, because a set reorders its elements. The row must still have the index keys of the members that are not computed.

**Failed attempt.** Grouping by every scalar that occurs on both sides refused a valid row in which one element stores another's default. A scalar now
counts only if both sides have it equally often.

**Limit.** An [outdated stored value](bug-typed-varying-members.md#open-cases) still offsets an absent one if the two elements cannot be told apart, as
when a constructor converts every value in which they differ.

**Tests** in `ApplicationCodeTest`: `refusesAnAbsentComputedMemberThatAnotherElementStores`, `refusesAChangedComponentThatAnotherElementComputes` and
`readsAnOutdatedComputedMemberBesideAnyValidElements`. Expected failure: `refusesAnAbsentComputedMemberBesideAnOutdatedOneWithOnlyConvertedValues`.

## Open: a duplicate element of a set

**Found** by a model testing typed reads, also in 0.4.0. A `Set` whose elements convert `email` to lower case reads
`[{"email":"C@Z","domain":"z"},{"email":"C@Z","domain":"z"},{"email":"A@X"}]`, and a query for the domain `x` finds nothing.

**Cause**, from the code. `ComputedMembers.hasExcessResults` counts both stored duplicates, while the set keeps one. The converted values keep `ObjectGroup.splitByValues` from separating the elements.

**Untried fix.** If there are more stored than decoded objects, repeat the count with the distinct objects of both sides. Elements that are equal only after the conversion
would also need each stored element without the member to be decoded alone.

**Test.** `ApplicationCodeTest.refusesAnAbsentComputedMemberBesideADuplicateElementOfASet` is an expected failure.

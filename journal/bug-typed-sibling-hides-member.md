# A typed read accepted an array element without its indexed computed member if another element stored that name, so a query missed the row.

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

# A typed read discarded a collection that only a record's getter reached, and restored a removed last element.

**Found** by a model testing the fix of [computed collections](bug-typed-computed-collection.md), whose entry lists the cases that stay open. The tests are in `SetterlessPropertyTest`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A record's getter returned a nested object's private map of records, or an unmodifiable view of its private list. A read discarded the stored value; 0.4.0 refused it. | A record whose creator takes every component was assumed to have no other state. | Skip only if every reachable field is a decoded member. | `refusesAMapThatOnlyARecordsGetterReaches`, `refusesAnUnmodifiableListThatOnlyARecordsGetterReaches` |
| A class without `getUsers()` removed the last of `members` under `NON_EMPTY`. A class with the getter read it back from the outdated `users`, also in 0.4.0. | Only stored members counted as a getter's source. | Defer such a getter to the end of its object, and refuse the row if it adds to an absent written member. | `refusesToRestoreTheElementsOfAnAbsentMember` |
| Removed elements returned under a renamed enum key or from a Java array, also in 0.4.0. | The search for the source used `toString()` and omitted arrays. | Use the mapper's name, and search arrays. | `skipsAnOutdatedCollectionUnderAnEnumKeyOrInAnArray` |
| They returned under a `@JsonUnwrapped` prefix, also in 0.4.0. | The search does not know the prefix. | The source counts as absent, so an outdated row is refused. | `refusesAnOutdatedCollectionUnderAPrefix` |

**Cost.** `{"users":["ann"]}` may also come from a writer that knows only `users`, and 0.4.0 read that row correctly. The two rows are identical, so skipping would lose
elements as adding restores them. Both are refused; a setter or `READ_ONLY` resolves the ambiguity.

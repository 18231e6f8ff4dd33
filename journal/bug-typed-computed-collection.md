# Open: some classes whose collection has only a getter do not read back what a typed put saved.

**Found** by models testing typed tables, also in 0.4.0. These cases are fixed:

| The getter returns | A read under Jackson 2 |
|---|---|
| Another member's list, or a map of such lists | Had each element twice, and restored an element that another writer had removed from the list |
| A computed unmodifiable collection | Failed with `UnsupportedOperationException` |
| A computed map of records | Failed with `No fallback setter/field` |

**Cause.** Jackson 2 adds a stored collection or map to the result of its getter if there is no setter (`USE_GETTERS_AS_SETTERS`), and updates a map's values in place.
The check of a put passes a row that the mapper cannot decode.

**Fix.** `Jackson2SetterlessProperty` skips a stored value or map entry whose target is identical to a value of another stored member, and a stored value that equals the
encoding of the getter's result. Everything else goes to Jackson in the stored order, so a list that only its getter reaches keeps its elements.
[Later corrections](bug-typed-ambiguous-getter.md) refuse ambiguous rows. A getter that fails or returns null is called again at the end of its object. The [manual](../docs/typed-tables.md#collections-with-only-a-getter) lists the rules.

**Cost.** An object with such a getter is buffered. A checked read of three nested ones took 3.7 µs instead of 1.5, and the time is quadratic in their depth: 60 ms at 495 levels.
Each table builds its own deserializers instead of sharing the mapper's.

| Other approach | Why it was not kept |
|---|---|
| Decode again without a record's getters after an `UnsupportedOperationException` | It was the first fix. Duplication throws nothing. |
| Always skip these getters, in records or in classes whose fields all are members | The getter may reach a private list of a nested object, or a component that a custom creator omits. |
| Skip whenever another stored member has the same list | That member's setter may discard its argument, and the list then read as empty. |
| Clear the result first | An outdated computed value would replace the member from which it derives. |
| Replay a plain `TokenBuffer` | Custom deserializers saw an array index that was too high by one. It also reports every float as `BIG_DECIMAL`. |

**Tests.** `SetterlessPropertyTest`, and in `ApplicationCodeTest` `readsAComponentThatAGetterOfAnotherNameReturns`, `readsTheListsThatAComputedMapContains`,
`readsARecordWithAComputedMapOfRecords`, `readsAndMergesARecordWithAComputedUnmodifiableCollection` and `refusesARowWhoseUnmodifiableCollectionMayHoldState`.

| Open case | Why it stays | Expected failure |
|---|---|---|
| An unmodifiable view of a private list is saved, and its reads fail | Nothing can decode the list. Refusing the put would break programs of 0.4.0 that read the row with another class. | `refusesAPutWhoseUnmodifiableCollectionWouldNotDecode` |
| The result already has other elements than the stored ones, and a read has both | Initial elements should be replaced, and those of a view or copy of another member should be kept. The two look alike. | `replacesTheInitialElementsOfAGetter` |
| A Jackson 3 mapper enables `USE_GETTERS_AS_SETTERS`, and a class other than a record has each element twice | Not tried: it needs a second copy of the four Jackson 2 classes, for a feature that is off by default. | `skipsAComputedCollectionIfJackson3UsesGettersAsSetters` |
| An outdated modifiable view restores removed elements | A view is not identical to its source, so it looks like a private list. | `skipsAnOutdatedModifiableView` |
| A computed map restores removed elements under a key that is no enum and is not stored as its `toString()` | Not tried: it needs the property's own key serializer. | `skipsAnOutdatedCollectionUnderACustomKey` |
| A member stored later selects the getter's collection, and the stored elements are lost | Not tried: deferring every getter changes the order that setters and builders see. | `decodesACollectionThatALaterMemberSelects` |

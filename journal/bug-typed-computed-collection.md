# Open: under Jackson 2, some classes with a computed collection do not read back what a typed put saved.

**Found** by a model testing typed tables, also in 0.4.0. A record with a getter that returns `List.of(...)` was saved, and every typed read failed. That case is fixed.

**Cause.** Jackson 2 adds a stored collection or map to the result of its getter if there is no setter (`USE_GETTERS_AS_SETTERS`). The check of a put
passes a row that the mapper cannot decode.

**Fix.** After an `UnsupportedOperationException`, the row is decoded again without such members of records (`Jackson2RecordGetterFilter`).
Rows that were already stored become readable, and rows that decoded before are unaffected.

**Cost.** Each read of such a row takes an exception and a second decoding.

**Tests** in `ApplicationCodeTest`: `readsAndMergesARecordWithAComputedUnmodifiableCollection`, `refusesARowWhoseUnmodifiableCollectionMayHoldState`
and `writesAClassThatTheMapperCannotDecode`.

| Open case | Why it stays | Expected failure |
|---|---|---|
| A class other than a record with such a getter is saved, and its reads fail | The getter may be a view of a private field, which would read as empty if the member were skipped. Refusing the put would break programs of 0.4.0 that read the row with another class. | `refusesAPutWhoseUnmodifiableCollectionWouldNotDecode` |
| A getter returns another member's list, so a read has each element twice | The mapper itself decodes it so. Skipping the member would lose the elements of a row that has them only under the getter's name. | `readsAComponentThatAGetterOfAnotherNameReturns` |
| A record's computed map contains its lists, so a read has each element twice | Jackson updates the map's values in place. No exception occurs, so the filter is not used. | `readsTheListsThatAComputedMapContains` |
| A record's computed map contains records, and reads fail with `No fallback setter/field` | The update in place fails with another exception than `UnsupportedOperationException`. | `readsARecordWithAComputedMapOfRecords` |

**Untried fix** for the two map cases, which a model testing typed tables found, also in 0.4.0. Apply `Jackson2RecordGetterFilter` to a record's maps in the first decoding,
not only after an exception. A row that has a component's entries only under the getter's name must then be refused or decoded as before.

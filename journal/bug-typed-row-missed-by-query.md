# A typed row decoded to a value whose query missed it, so a revocation by index left the row.

**Found** by models testing typed tables, in about twenty forms: `NON_DEFAULT`, `@JsonUnwrapped`, read-only, write-only and merged members, type
ids, subtypes declared on a property, an absent primitive under a string index, array shapes, wrapped roots, and the application's own
constructors and deserializers. An enum query also ignored its member's serializer below `@JsonUnwrapped`, a generic class or an `Optional`.

**Cause.** Index keys were compared only for the members that a scan of the row had deferred, and the scan had a case for each annotation.
The comparison used the mapper's ordinary encoding, which lacks omitted members.

**Fix.** Every row that the mapper reads is encoded again by a second mapper that writes all members (`MemberScope.COMPLETE`), and must have each index
key of that encoding. A scalar is first converted to its field's type. Only an `Instant` in a string field and a table of `JsonNode` are exempt. The record
decoder declines a row whose constructor changes a component. A put runs the same check on its result. The scan defers nothing now, but
sees unwrapped members, property subtypes and UUID map keys, for the spellings that fail without an index.

An earlier attempt added a case for each form and read omitted members by reflection. Each review of it found more forms.

**Cost.** `SpellingCost` on a busy machine, four runs of each version: a checked bean takes 2.3-2.5 times its unchecked decoding, against 1.4-1.6 before.
A record took 336-425 ns against 229-343 ns; the runs are too noisy to say how much of that is the constructor check. A row in another form than the class's is
also parsed twice. A put decodes its row once. A direct client requests the catalog only if the row lacks a non-null value of the encoding; so does a
blind put of such a row, which then needs a view. Rows that lack an indexed 0 or false under `NON_DEFAULT` are now refused.

**Tests.** `SpellingTest`, from `unwrappedMemberIsCheckedUnderItsStoredName` on, and `TypedQueryTest.putRefusesARowThatWouldNotDecode`.

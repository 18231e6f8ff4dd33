# Typed tables passed what they could not check

Found by a model testing typed tables.

**Symptom.** In a polymorphic row, `expires_at` read as a grant that never expires, and `"role":2` as `ADMIN`. `"expiresAt":""` read as null with `JavaTimeModule` or Jackson 3.
A `JsonNode` with a 19-digit decimal read back rounded, and one with 1,201 digits made its table unreadable. A query for an enum missed the rows of a subtype that writes it in lower case.
`atMost(Instant.MAX)` threw.

**Cause.** Each check had a fallback that accepted or guessed.

| Fallback | Now |
|---|---|
| A polymorphic class had the union of its listed subtypes' members. A name with two types, a wrapper object, a class name as id and an unlisted default subtype were unchecked. | `SubtypeCheck` finds the class by its id, or by decoding the value alone. Failing that, the value must pass as every listed subtype, and is refused if there is none. |
| Abstract type mappings, default typing, root names, type arguments of subtypes, any-setters, `Iterable`, `Map.Entry` and array-shaped classes were unchecked. | Each is followed. |
| The scan stopped silently at syntax such as a comment. | It scans the mapper's standard JSON for the row, or refuses. |
| Only numbers, booleans, enums and UUIDs had a check for blank text. | `EmptyValueCheck` asks the mapper whether any type reads it as null. |
| A table of `JsonNode` did not read its row back, and trees were compared after the mapper had rounded both. | It reads back, and trees compare by exact numbers. |
| A query took the first subtype with the member, took a map key for a member name, and used the default encoding below a custom serializer. | `PointerTypes` follows the declared types. The query is refused unless all subtypes are known and agree. |
| An `Instant` bound for a `Date` member had the unit of instants, and one beyond the field's range threw. | It is converted to the member's class, or clamped. |

**Options.** These were compared by reasoning. Taking each object's class from the encoding of the decoded value needs the stored and decoded arrays to line up, which skipped
subtypes and sorted sets prevent. Refusing the put of a subtype with another encoding needs the index catalog, which [a put no longer uses](implied-members.md).

The first version refused two valid rows: an enum as a subtype, which it wrote with the serializer of the interface, and an empty `char[]`. Putting, reading and merging
nine unusual classes with both this library and 0.6.0 showed them.

**What remains.** An integer for an `Instant` is read in the mapper's unit, so epoch milliseconds under a mapper of seconds give a year beyond 50,000; the default mapper refuses integers.
[A later fix](bug-lenient-dates-and-open-types.md) covers an enum inside a value declared as `Object`.

**Cost.** A row that differs from the mapper's encoding, and whose type id is neither listed nor a class name, decodes that value twice. A put of a `JsonNode` now decodes and compares its row.

**Tests.** `UncheckedValueTest` and `QueryConversionTest`. Three cases of `NonCanonicalRowTest` that passed without an index are now refused.

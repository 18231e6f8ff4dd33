# Open: a merge drops a change of an unwritten member that its comparison does not encode.

**Found** by models testing typed transactions, also in 0.4.0. The put succeeds, and a read gives the old value. All tests are in `UnwrittenMemberCheckTest`.

**Fixed.** The comparison encodes a scalar `@JsonIgnore` field that the mapper decodes (`refusesAChangeOfAnIgnoredFieldThatTheMapperDecodes`), and
`MemberTree` keeps a write-only getter of a collection or map (`refusesAChangeThatOnlyAGetterShows`). A wider fix [was undone](bug-typed-wide-comparison.md).

| Open case | Cause | Expected failure |
|---|---|---|
| A value with a delegating creator and no getter | It has no encoding. | `refusesAChangeOfAValueWithoutAGetter` |
| A scalar that only a getter shows | It cannot be told from a derived one. | `refusesAChangeOfAScalarThatOnlyAGetterShows` |
| An ignored field of another type than a string, primitive, wrapper or array of these | Its encoding may fail or vary. | `refusesAChangeOfAnIgnoredObject` |
| An ignored field whose setter is in a subclass | `isDecoded` describes the declaring class. | `refusesAChangeOfAnIgnoredFieldThatASubclassDecodes` |
| A member that a builder sets | The scopes do not see the builder's methods. | `refusesAChangeOfAMemberThatABuilderDecodes` |
| An ignored `passwordHash` with the creator parameter `password_hash`, or `isAdmin` with `setAdmin` | `isDecoded` needs an equal internal name. | `refusesAChangeOfAnIgnoredFieldWhoseParameterHasAnotherName`, `refusesAChangeOfAnIgnoredFieldWithAPrefix` |
| An ignored `transient` field | Jackson does not write it, and its getter stays ignored. | `refusesAChangeOfATransientIgnoredField` |
| `@JsonProperty("secret") String text` for the field `secret`, under Jackson 3 with `javac -parameters` | Probably Jackson links by the Java name, while `findParameterName` assumes the member's. | `refusesAChangeOfAFieldWhoseParameterHasAnotherJavaName` |

## Attempts to observe the dependence

Both found by reflection the fields in which the caller's object differs from the previous and the merged decoding, and then tested whether an unwritten member feeds them.

| Attempt | Gain | Why it failed |
|---|---|---|
| Refuse if the field differs between decodings with and without the member | Also booleans, enums, references and added elements | It refused 5 of 100 valid merges beside an unrelated random bit, and every merge after a set of changed fields was cleared. It was not committed. |
| 4ac15281: decode with sentinels in place of unwritten strings and numbers, and refuse if one reaches the field | Nine expected failures passed. | Setters received values that no row holds, so one that looks up or registers its argument acts on them. Two classes that 0.4.0 saves were refused. A merge into a row with unknown members took 2 to 8 times as long. Booleans, enums, hashes and added elements were still dropped. |

The second was undone: it affected every merge into a row with unknown members, whereas the bug needs a change of a field that the class itself never writes.
A field that the class clears after parsing it looks exactly like one that the caller has cleared, so no comparison of objects can be exact.

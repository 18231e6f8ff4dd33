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

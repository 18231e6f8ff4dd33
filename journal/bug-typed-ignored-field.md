# Open: a merge dropped a change of a write-only member that its comparison did not encode, and still does in two cases.

**Found** by a model testing typed transactions, also in 0.4.0.

| Member | Cause | Fix |
|---|---|---|
| `@JsonIgnore` on the field and getter, `@JsonProperty` on the setter | The wide scopes kept both ignore markers. | They write an ignored field if the mapper decodes its property. |
| A write-only getter over a field of another name, or such a getter in a write-only value | `MemberTree` dropped every computed member. | It keeps an unwritten one if it is a collection or map, or if its class has a field that is no member. |

**Cost.** Such a getter that depends on the time makes merges fail until it is marked `@JsonIgnore`.

**Open.** A value class with a delegating creator and no getter has no encoding to compare. An ignored field whose setter is annotated only in a
subclass stays ignored, because the check describes the class that declares the field.

**Tests** in `UnwrittenMemberCheckTest`: `refusesAChangeOfAnIgnoredFieldThatTheMapperDecodes` and `refusesAChangeThatOnlyAGetterShows`. Expected failures:
`refusesAChangeOfAValueWithoutAGetter` and `refusesAChangeOfAnIgnoredFieldThatASubclassDecodes`.

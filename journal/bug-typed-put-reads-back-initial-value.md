# A typed put of false, null or an empty list read back as the field's initial value, if the mapper omitted it.

**Found** by a model testing typed tables: `active = false` under `NON_DEFAULT` read back as true. A change to a `WRITE_ONLY` member was dropped too.

**Cause.** The merge was verified against the round trip of the new value, which has the same loss. A replacement was not verified.

**Fix.** `ValueEncoder` compares the value with its decoded encoding, both written without `@JsonInclude`, and stores each omitted member that
differs. A member that decodes to null stays omitted, so `NON_EMPTY` keeps its effect on records. If the class cannot read the stored member
either, the put fails. A merge that changes a member which the mapper never writes is refused. Refusing every such put was the alternative, but it leaves no way to store the value.

The first version paired array elements by index, and so refused puts of a `HashSet` whose elements omit different members. It now counts the values at
each path. It also refused a change to any field with only a setter, such as a dirty flag; that now needs `WRITE_ONLY` or a stored value.

**Cost.** One more encoding for each typed write; a decoding and a third encoding if the mapper omitted something.

**Tests.** `JsonCodecTest.writesAnOmittedMemberThatWouldDecodeToItsInitialValue` and the four tests after it.

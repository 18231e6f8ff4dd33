# A put lost the omitted members of a value declared as `Object`

Found by a model that compared the bytes of puts before and after [the second encoding was removed](typed-put-cost.md). No release had the regression.

**Symptom.** `new Envelope(new User("bob", false))` with an `Object` component and `NON_DEFAULT` stored `{"user":"bob"}`, and an index on `admin` missed the row.
So did a `Map<String, Object>`, a `List<Object>`, a type variable and an any-getter. A merge of the same value also deleted a stored `admin`, as it did before that change.

**Cause.** Such a value reads back as a map, whose complete encoding is the row itself. The put took that as proof that nothing was omitted, and a merge completed the row from that map.

**Fix.** The comparison reports that a class was erased. A put then completes the row from the caller's value. A merge uses the next wider inclusion, so a member that it adds has no marker.

**Cost.** Only those puts encode twice again. That was not timed.

**What remains.** A `POJONode` inside a `JsonNode` is stored as the mapper writes it, as in 0.6.0.

**Tests.** `ImpliedMembersTest.valueDeclaredAsObjectHasItsOmittedMembers`, and the expected failure `pojoNodeLacksItsOmittedMembers`.

# A member's own type id resolver made a marked row unreadable

Found by a model that tested [markers](bug-markers-outlive-edits.md) with a `@JsonTypeIdResolver` on a member. No release had the regression.

**Symptom.** A put of a subtype with an omitted member failed with `has a subtype ... that cannot be checked`. A typed `addToSet` stored such an element, which a typed read then refused.

**Cause.** The read could not find the subtype, so it accepted only the mapper's own bytes. A marked row never has them.

**Fix.** The read asks the member's resolver, as an addition does, and checks the value as that class. Each check caches up to 1,024 ids.

An addition also left a member's own type id unmarked, so the element's markers would have outlived a change of its subtype. It now stores the bytes of a put.

**Tests.** `ImpliedMembersTest.addedElementOfACustomTypeIdHasTheBytesOfAPut` and `UncheckedValueTest.subtypeIsCheckedAsTheResolverOfItsMemberSelectsIt`.

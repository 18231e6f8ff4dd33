# A typed query used the default encoding and missed rows

Found by a model that tested the [earlier fix](bug-typed-tables-guess.md).

**Symptom.** A query found no row for an enum with its own serializer below an interface, in an `AtomicReference` or in a `@JsonValue`, and for an `Instant` against a `Timestamp`
or `Calendar` under a mapper of seconds. Under `WRAP_ROOT_VALUE` it threw.

**Cause.** Where the search for the member's declaration found none that could hold the value, the query used the mapper's default encoding.

**Fix.** The search skips a root name. References, subclasses of `Date`, and `Calendar` use the member's serializer. An abstract class without known subtypes, and a `@JsonValue` with its own
serializer or format, refuse the query. [A later fix](bug-lenient-dates-and-open-types.md) covers a member declared as `Object`.

**Tests.** `QueryValuesTest` and `ImpliedMembersTest`.

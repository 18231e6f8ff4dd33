# Open: the typed checks misjudged varying members, and still accept three wrong cases that they cannot tell from valid ones.

**Found** by models that checked the [fixes of the typed checks](bug-typed-checks-refused-valid-use.md), with Jackson 2 and 3.

| Symptom | Cause | Fix |
|---|---|---|
| A merge dropped a change of a `WRITE_ONLY` member whose initial value varies or has ten digits, if the row lacked it or stored it under an alias | Such members were ignored, and a pattern guessed which were timestamps. | `ReadSnapshots` keeps the values of each object that a read returned, and the merge compares with them. |
| A merge dropped an exchange of such members between array elements, and was refused if only some elements stored one | Values were counted by path, without array indexes. | `MemberTree` pairs elements by their written members. Set elements that are equal in those are still compared by counts. |
| A row became unreadable once its indexed `NON_NULL` getter stopped returning null; 0.4.0 reads it | Only a stored computed member was exempt. | Absence counts as a stored result if the mapper can omit the member. |

An object that the application constructed has no snapshot. Repeated decodings show whether its member's initial value is a constant, and
only then is another value refused.

**Cost.** A read of a class with a write-only member encodes it twice more (6.9 µs against 2.4 µs for three members, in one run on a busy
machine), and retains the row's bytes with the object. A refusal may decode the row 32 times. The probe for a clock takes up to about a second, once for each member and table.

**Tests.** `UnwrittenMemberCheckTest`, `ApplicationCodeTest` and `TypedQueryTest.rowWithVaryingMembersIsEditedRepairedAndDeleted`.

## Open cases

In each row, the codec observes the same in both cases, so a refusal would also hit the
valid one, which works in 0.4.0. Only the application's bytecode or intent differs.

| Wrong case | Valid case | What the codec observes |
|---|---|---|
| Another writer stored a wrong value of an indexed getter-only member, so a query misses the row | `isExpired()` was false at the write | The getter's result differs from the stored one, and no longer changes. |
| `setEmail` converts its argument into a field `address`, without a getter, so a query for that value misses the row | `setEmail` keeps only a derived value, such as a lookup key or a hash, and queries use the stored text | A private field of another name depends on the member and differs from it. |
| A merge drops a value assigned to a `WRITE_ONLY` member of a new or copied object, if the row lacks the member and its initial value varies | `items.add(new Item())`, whose field is initialized with a random id | An object that no read returned has a value that no decoding gives. |

**Attempts.** Refusing the first case [made valid rows unreadable](bug-typed-checks-refused-valid-use.md). A merge cannot refresh the member either:
it writes only changed members, and another version of the class may store a field under that name. The third case is
fixed for objects that a read returned.

**Tests**, as expected failures: `ApplicationCodeTest.refusesAnOutdatedComputedMember` and `refusesAChangedMemberWhoseFieldHasAnUnrelatedName`, and
`UnwrittenMemberCheckTest.refusesAnAssignmentToAVaryingMemberOfANewObject`.

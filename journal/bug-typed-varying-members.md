# Open: the typed checks misjudged varying members, and still accept wrong cases that they cannot tell from valid ones.

**Found** by models that checked the [fixes of the typed checks](bug-typed-checks-refused-valid-use.md), with Jackson 2 and 3.

| Symptom | Cause | Fix |
|---|---|---|
| A merge dropped a change of a `WRITE_ONLY` member whose initial value varies or has ten digits, if the row lacked it or stored it under an alias | Such members were ignored, and a pattern guessed which were timestamps. | A merge is refused whenever a declared write-only member differs from what the merged row decodes to. The row's names and the class description decide whether a field that merely has a setter is compared. |
| A merge dropped an exchange of such members between array elements, and was refused if only some elements stored one | Values were counted by path, without array indexes. | `MemberTree` pairs the elements and compares each pair. |

**Cost.** A class whose write-only member has a random, clock or derived initial value can no longer merge into a row that lacks the member, which
0.4.0 allowed. Such a value cannot be told from an assigned one. The error names the member and the [remedies](../docs/typed-tables.md#write-only-members).

**Replaced attempt.** Commit 55c914da tolerated those classes. It kept a weak snapshot of every object that a read returned (6.9 µs against 2.4 µs
for a read), decoded a row up to 32 times to find random values (7 to 9 s for a large row), and slept for up to a second inside a transaction
to find clocks. It still dropped a value assigned to a new or copied object, without an error.

**Tests.** `UnwrittenMemberCheckTest`, `ApplicationCodeTest` and `TypedQueryTest.rowWithVaryingMembersRefusesAMergeButIsReplacedAndDeleted`.

## Open cases

In each row, the codec observes the same in both cases, so a refusal would also hit the
valid one, which works in 0.4.0. Only the application's bytecode or intent differs.

| Wrong case | Valid case | What the codec observes |
|---|---|---|
| Another writer stored a wrong value of an indexed getter-only member, so a query misses the row | `isExpired()` was false at the write | The getter's result differs from the stored one, and no longer changes. |
| `setEmail` converts its argument into a field `address`, without a getter, so a query for that value misses the row | `setEmail` keeps only a derived value, such as a lookup key or a hash, and queries use the stored text | A private field of another name depends on the member and differs from it. |
| A merge drops a change of that member, or of any write-only member beside one that the mapper cannot encode | The write-only member refers to a detached entity, and nothing has changed | It has no encoding to compare. |

**Attempts.** Refusing the first case [made valid rows unreadable](bug-typed-checks-refused-valid-use.md). A merge cannot refresh the member either:
it writes only changed members, and another version of the class may store a field under that name.

**Tests**, as expected failures: `ApplicationCodeTest.refusesAnOutdatedComputedMember` and `refusesAChangedMemberWhoseFieldHasAnUnrelatedName`, and in `UnwrittenMemberCheckTest`
`refusesAChangeOfAMemberWhoseFieldHasAnUnrelatedName`, `refusesAChangeBesideAMemberThatCannotBeEncoded` and, for the cost, `varyingInitialValueIsNoChange`.

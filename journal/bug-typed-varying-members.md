# Open: the typed checks misjudge members that look as if they vary with the time.

Found by a model that checked the [fixes of the typed checks](bug-typed-checks-refused-valid-use.md), with Jackson 2 and 3. No remedy has been tried.

| Case | Cause |
|---|---|
| A merge drops a change of an absent `WRITE_ONLY` member whose constant initial value has ten digits, such as `Long.MAX_VALUE`, or of such a value stored under an alias | `ValueEncoder.findVaryingMembers` takes it for a timestamp. |
| A merge drops an exchange of such members between two array elements | `findUnwrittenChanges` compares counts without array indexes. |
| A row becomes unreadable once its indexed `NON_NULL` getter stops returning null; 0.4.0 reads it | `ComputedMembers.isStored` exempts only stored members. |

**Test.** `ApplicationCodeTest.refusesAChangeOfAnUnstoredMemberWithALargeInitialValue`, an expected failure of the first case.

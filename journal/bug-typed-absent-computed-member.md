# Under `NON_NULL`, a typed read accepted a row that lacked an indexed computed member, so a query missed it.

**Found** by a model testing typed transactions. `{"email":"a@b"}` decoded to the domain `b`, and a query for `b` found nothing. 0.4.0 refuses that read.

**Cause.** Commit 55c914da counted absence as a stored result wherever the mapper may omit the member, to keep a row readable after its getter stopped returning null.

**Fix.** That exemption is removed, because the codec cannot tell the two rows apart and the query misses both. The error names the remedies.

**Failed attempt.** Commit 13c10d01 required the member in every array element, so one whose getter always returns null made the row unreadable once
another's result changed. Elements whose result is null or an empty array no longer count.

**Tests.** `ApplicationCodeTest.refusesAndRepairsARowWhoseOmittedComputedMemberHasAValueNow`, `refusesAnAbsentComputedMemberUnderAnyInclusion`,
`readsAnOutdatedComputedMemberBesideAnElementWithoutAResult` and
`TypedQueryTest.rowWithoutItsComputedMemberIsRefusedRepairedAndDeleted`.

# A row with `"expiresAt": -1.0` was saved and then deleted at once.

A model testing expiry found it. `-1.0` and `0.0` for "never", a lifetime such as `3600.0`, and a spreadsheet's serial date all read as times around 1970.
The same numbers without a decimal point were refused.

Cause: an instant field accepts decimal epoch seconds, because Jackson 2 writes them, and an expiring index used the same rule.

Fix: an expiring index refuses a number before the year 2000 in a row that is written or backfilled. Such a row fails a build, which names it.
Keys of stored rows are computed as before, so a row that 0.6.0 accepted can still be replaced.

| Rejected | Why |
|---|---|
| Refuse all numbers | Jackson 2's default for `Instant` would stop working. |
| Apply the bound to every instant field | Dates of birth are real times before 2000, and an ordinary index deletes nothing. |
| A bound relative to the clock | A row that is imported after its time is valid, and the result would depend on the leader. |
| Refuse early ISO texts too | They are unambiguous, and `1970-01-01T00:00:00Z` is a usual way to expire a row now. |

The bound covers lifetimes of up to 30 years in seconds or 10 days in milliseconds, and dates written as `20300101.0`.

Tests: `ExpiryCommandsTest.numberThatIsNoEpochTimeDeletesNoRow`, `IndexKeyExtractorTest.storedNumberThatIsNoExpiryTimeKeepsItsEntry`.

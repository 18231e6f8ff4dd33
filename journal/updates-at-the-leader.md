# Updates at the leader

## Problem

A row that every transaction reads and writes takes one commit for each commit latency, about 120 a second. An increment avoided the read for counters, but nothing did for a group's
members or a row's state.

## Decisions

`patch`, `addToSet` and `removeFromSet` are `Write.Update`s, as `increment` now is. The leader turns each into a put, so the log, the stream, backups and 0.5.0 mirrors need no change,
and indexes, schemas and quotas see the result. The client applies the same code when a body reads what it has updated.

| Question | Choice | Reason |
|---|---|---|
| How a value is edited | A small tree over Jackson's streaming parser | The engine has no databind. Splicing bytes, as an increment does, would parse a nested value again at each level. The tree keeps the order of members and the bytes of every scalar. |
| Equality of numbers | By value, as digits and an exponent | Mappers write `1` and `1.0` for the same field. `BigDecimal.stripTrailingZeros` is quadratic, and a double would confuse ids above 2^53. |
| Types of an element in Java | Strings, booleans, numbers, lists and maps | Mappers differ on enums and times. With another encoding, a removal would succeed and leave the permission. |
| A member of the wrong type | `INVALID_VALUE`, also for a removal | For the same reason. |
| A removal from an absent row | It stays absent | A revocation must not create a row. It counts as a delete of an absent key. |
| `requireValue` on an absent row | It fails, also for null | It is then also the guard that a row exists. |
| Which indexes a patch may change | All | RFC 7396 replaces a parent that is no object, which can remove entries of members that the patch does not name. A body that queries such an index after a patch therefore reads the row. |
| `validateWrittenKeys` | Covers the new updates | A delayed `addToSet` could otherwise undo a later removal. Increments commute, and stay outside. |

## Speed

`HotRowTable`, one run on six cores that a simulation shared. Each commit has a guard, an addition and a removal on one indexed row, and 100 are in flight. None was retried.

| Elements of the set | Size of the row | Commits a second, last two rounds |
|---|---|---|
| 10 | 130 B | 15,091, 14,537 |
| 100 | 1 KB | 6,735, 7,958 |
| 1,000 | 11 KB | 565, 660 |

Every update parses the whole row, and every commit replicates it. At 11 KB the three operations exceed the limit of the core loop, so a worker evaluates them, at the background rate.
Sharing one tree among a commit's operations would save at most two thirds of that. A set of that size is better stored as one row for each element.

# Typed tables read February 31, and guessed at open types

Found by models that tested the [earlier fixes](bug-typed-tables-guess.md).

| Symptom | Cause | Fix |
|---|---|---|
| A `Date` read February 31 as March 3. `Calendar`, `Timestamp`, `java.sql.Date`, `java.sql.Time` and map keys did the same, and a pattern skipped a suffix. | A `DateFormat` is lenient by default | The read parses the text again with a strict copy of the member's format |
| A `java.time` member with a pattern read February 31 as February 28 | `ResolverStyle.SMART` | The day is compared with the length of its month |
| `Europe/Berln` read as GMT, and `1e39` as an infinite `float` | `TimeZone.getTimeZone` and `Float.parseFloat` do not fail | Both are refused |
| A typed `addToSet` stored a subtype without its omitted members if a class name or default typing selected it | The library looked the id up among the listed subtypes, and did not know that default typing wraps a list | The mapper's own `TypeIdResolver` resolves the id, so its validator applies too |
| A query for an enum inside a value declared as `Object` missed the rows whose class writes it differently | It used the mapper's default encoding | It is refused, as below any other open type |

**Options.** These were compared by reasoning.

- A strict format for the whole mapper would give `java.time` the strict resolver, which refuses the common pattern `yyyy-MM-dd`.
- Comparing the text with the encoding of its value would refuse every valid time in another offset.
- Refusing the put of such an enum would break tables that have no index, and would not cover stored rows. The query's refusal has a remedy of one line: pass the stored string.
  It also hits a nested plain map in an `Object`, which worked. An `Object` that is the enum itself, and tables of `JsonNode` or `Map`, are not refused.

**What remains.** These checks also [refused valid dates](bug-valid-dates-refused.md). The pattern of a `DateTimeFormatter` that was passed to a deserializer cannot be read. Its dates are checked only if they start as `uuuu-MM-dd`.

**Cost.** A row that differs from the mapper's encoding parses each date twice. That was not timed.

**Tests.** `LenientValueTest`, `QueryValuesTest` and `ImpliedMembersTest`.

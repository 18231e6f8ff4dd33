# Typed reads refused dates that 0.6.0 read correctly

Found by a model that read the same rows with both libraries, after the [check of lenient dates](bug-lenient-dates-and-open-types.md). No release had the regression.
It hit each row that differs from the mapper's own encoding, such as one with an unknown member.

| Symptom | Cause | Fix |
|---|---|---|
| A mapper's own `DateFormat` class gave a `NullPointerException`, or a refusal | It may have no calendar, or override only `parse(String)` | Only `SimpleDateFormat` itself and Jackson's formats are checked |
| A `Date` with a pattern was refused under a type id or default typing | The check of a subtype dropped the member, and decoded the value without its pattern | It keeps the member, and finds the class by its id |
| A `Date` in a `@JsonValue` class was refused | The check used the pattern of the enclosing member | Text that the assumed format cannot read even leniently is accepted, because the mapper has used another one |
| `2030-02-28T10:00:00Z` under a pattern without a zone, and `10:00:00.0` | Every skipped suffix was refused | A suffix of zeros is accepted, and so is a zero offset if the format is in UTC |
| `24:00:00`, and the zones `Z` and `+00:00` | They were taken for invalid | They are accepted |

**What remains.** February 31 passes inside a `@JsonValue` class with its own pattern, and under the application's own `DateFormat` class.
A leap second, the year 0000, and hour 13 or 00 under `hh` stay refused for a `Date`.

**Cost.** A refused date, and one in another format, is parsed up to three times. That was not timed.

**Tests.** `LenientValueTest`, with an expected failure in `dateInAJsonValueIsReadByItsOwnFormat`.

# Imports that guessed

## Problem

In 0.5.0, three plain imports saved wrong rows or lost some, and exited with 0:

| Input | Result |
|---|---|
| The title `Sorted by,id` above the header `id,owner` | Rows keyed by their owner |
| A key in two rows, as when `--key-field member` meets a member of two groups | Only the last row |
| `--key-field member,group` | Each line as one cell: under `;`, the whole header is a column with that name |

Each time the importer chose one of two valid readings. The rule now is to refuse, and to name the option that settles it.

## The header

No rule can tell a title from a header: `Sorted by,id` above `id,owner` has the form of the ordinary `role,user` above `user,bob`.

| Option | Result |
|---|---|
| Skip a header of one cell above a wider one; tell names from data by column order and digits | A model testing it lost the rows of a one-column file above a `Sorted by,Device` footer. |
| Refuse on four kinds of strong evidence (`CsvTitleCheck`, 0.5.0) | Five known files still saved wrong keys, and the manual needed a table. |
| Require the header on line 1 | Refuses every report with a title. |
| Refuse if a second row of the first 20 lines names the key columns | Chosen. It is one test, and `--header-line` settles it. |

The price is that a data cell which equals the key column's name, in those lines, needs `--header-line 1`. The first rows of a slow pipe wait for its 20th line or its end.
0.5.0 ignored a second header before `--from-line`. That was a hole: a user who skips the title with `--from-line 3` got the title's columns. The header no longer depends on that option.

The lookahead also met invalid bytes, and blamed the header's line. It now names their own line, while the resume line stays at the start, because no row has been saved.

A model testing it found two more imports that exited with 0:

| Input | Result | Now |
|---|---|---|
| `--key-field user` on `user_id,role`, `ann,admin`, `bob,user`, or on a file without a header | `bob,user` became the header, and the rows above it were skipped as titles | Refused if any skipped line fills as many columns. |
| A second table, `id,team`, after line 20 | Saved under the first table's columns | A row whose key is the key column's name is refused without `--header-line`. |

The first version of that check let one line of two cells pass, because `Exported,today` is a common title, and stopped at an empty line. So `user_id,role` directly above `bob,user`
was still misread. The two files have the same form, so both are refused now; the price is `--header-line` for such a title above two columns.
In a one-column file every title fills the columns. Refusing all of them would refuse every report, so an empty line ends the check there, and a `sep=` line never counts.
A real header with an empty name, or a headerless first row with an empty cell, still has the form of a padded title.

## Repeated keys

| Option | Verdict |
|---|---|
| Ask the store whether the key exists | An import may replace rows, and `--dry-run` has no store. |
| Read the file twice, or sort it | Impossible for a pipe. |
| A set of the keys | Estimated at 2 GB of heap for 20 million rows. |
| 64-bit hashes | One false refusal in 90,000 such imports, and no line to name. |
| 72-bit hashes with the line, in native memory | Chosen: 12 bytes a slot. A collision can only refuse, and the seed is random. |

A resumed import parses the keys of the rows that it skips, since it would otherwise replace a row of its first run. Equal rows are refused too: one rule is easier to state.

`cli/src/test/hosts/import-timing`, on 4 cores of a shared EPYC host with a load average above 20; the node has the same cores. The two versions alternate.

| Rows | Version | Seconds | Resident MB |
|---|---|---|---|
| 1,000, first build | 0.5.0 | 1.6, 1.4, 1.5 | 157 |
| | New | 1.7, 1.8, 1.5 | 160 |
| 3 million, first build | 0.5.0 | 14.6, 14.6, 15.2 | 398 |
| | New | 15.3, 18.3, 16.4 | 471 |
| 3 million | 0.5.0 | 18.1, 15.5, 14.3 | 412 |
| | New | 18.4, 19.3, 14.8 | 462 |
| 20 million, `--dry-run`, first build | 0.5.0 | 27.2, 31.1, 30.6 | 350 |
| | New | 36.7, 34.8, 42.9 | 798 |
| 20 million, `--dry-run` | 0.5.0 | 29.9, 26.7, 30.2 | 353 |
| | New | 36.8, 32.4, 34.2 | 793 |

The table's cache miss was 17% of the samples of a dry run. After the first build, rows without the key column's name skip the comparison with the header, and two other checks became loops or got a guard.
That was meant to pay for the table, and did not: the check still costs about 0.3 µs a row.

## Key templates

Refusing repeated keys does not make a template safe: `a/b` with `c` and `a` with `b/c` may be in two files, or meet `--duplicate-keys last`. Escaping the separator would give keys that
an application cannot build by concatenation. So a field other than the last is refused unless the first occurrence of its separator is at its end, which also covers `a-` before `--`.

## PostgreSQL's cells

`--type COLUMN=boolean` takes `t` and `f`, and `timestamp` converts to ISO 8601. A time without an offset stays local, because assuming UTC could move an expiry by hours.
The CSV output of a real server imported correctly through a pipe, in three time zones, with `FORCE_QUOTE`, `jsonb` and offsets with seconds. Its text format keeps `\N` and
backslash escapes as text, which the manual now says: the importer cannot tell them from a user's text.

## Other spellings

Of 117 generated variants of two samples, one with a template, none was misread. Those that differed kept the file's own text or column order, and each refusal named its line and cause.

Tests, in `ImportExportTest`: `noRowIsSavedUnderATitle`, `skippedLineThatCouldBeTheHeaderIsRefused`, `headerLineSkipsAnyTitle`, `repeatedKeyIsRefusedAlsoAfterAResume`, `keyFieldThatIsTheWholeHeaderIsRefusedUnlessItIsQuoted`, `keyTemplateRefusesAnAmbiguousPart`.

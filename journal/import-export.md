# Import and export

- **CSV escapes have their own columns.** An apostrophe keeps a cell as text in a spreadsheet, but stripping it on import would
  corrupt `'tis` in a file from elsewhere. `key_encoding` and `value_encoding` say which cells were escaped.
- **Types are declared.** Inference would turn the id `007` into 7, and could type one column differently from row to row.
- **Resuming is by line number**, not by a state file: it works on pipes and after the bad line has been edited.

Of 85 generated variants of two sample files, two were imported as wrong data without a warning: a space after each delimiter
ended up in the values, and a totals row became a record. The first is now recognised from the header and the second is refused.

Parsing alone (`--dry-run`, one run each on a heavily loaded machine) took 5.9 s for 5 million JSON lines in a 400 MB heap, and
4.7 s for 3 million CSV rows, so the store's commit rate limits an import.

## Quotes and names

The header was searched line by line, so `"Unit<newline>price",id` became a title and a column `price"`. It is now searched
row by row. Its siblings are valid CSV, so a stricter parser would not have found them:

| Input | Was read as | Now |
|---|---|---|
| A lone `"` in one column of two rows | One row | Refused if the first and last line each have a whole row's cells |
| `1, "Smith, John",` or `1,Smith, John,` under three columns | Shifted cells, with the empty excess one ignored | Refused |
| A title such as `Sorted by,ID` | The header | [Refused](import-guesses.md) if a later row names the key column too |

Refusing every cell with a line break would be simpler, but spreadsheets write them routinely. An address whose last line has
enough commas is still ambiguous, and needs `--quotes enclosing`.

Names that resemble an indexed member are found in the finished JSON value, so one check serves every format and nested members.

# Import and export

- **CSV escapes have their own columns.** An apostrophe keeps a cell as text in a spreadsheet, but stripping it on import would
  corrupt `'tis` in a file from elsewhere. `key_encoding` and `value_encoding` say which cells were escaped.
- **Types are declared.** Inference would turn the id `007` into 7, and could type one column differently from row to row.
- **Resuming is by line number**, not by a state file: it works on pipes and after the bad line has been edited.

Of 85 generated variants of two sample files, two were imported as wrong data without a warning: a space after each delimiter
ended up in the values, and a totals row became a record. The first is now recognised from the header and the second is refused.

Parsing alone (`--dry-run`, one run each on a heavily loaded machine) took 5.9 s for 5 million JSON lines in a 400 MB heap, and
4.7 s for 3 million CSV rows, so the store's commit rate limits an import.

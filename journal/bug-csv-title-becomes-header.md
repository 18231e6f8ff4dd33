# Open: a CSV title that names the key column can become the header, and wrong rows are saved with exit code 0.

A model testing the operator's tools imported `Sorted by,Device` above `device,owner`, and got rows keyed by their owner. The real header was noticed only
in the next row, in the same column and with the same delimiter. A repeated header in another letter case was saved as a row.

`CsvTitleCheck` reads the first 20 lines before a row is saved, and refuses the file on [strong evidence](../docs/import-export.md#files-from-spreadsheets)
of a second header at or after `--from-line`. It never selects the header or skips a row. Repeated headers in the same order are compared without case.
The rest is open, because no rule can be exact: `Sorted by,id` above `id,owner` has the form of the ordinary `role,user` above `user,bob`.

Failed attempt: skipping a header of one cell above a wider one, and telling data from names by column order and digits. A model testing that fix lost the
rows of a one-column file above a `Sorted by,Device` footer, and had ordinary files refused whatever `--from-line` was.

Cost: the first rows of a slow pipe wait for its 20th line or its end. A data row that matches the rule is refused, as `user,bob` after the first empty row
below `Role,User` with `--key-field user`.

Tests: `noRowIsSavedUnderATitle`, `secondHeaderWithDuplicateNamesIsRefused`, `fromLineSkipsASecondHeader` and `dataCellMayEqualTheKeyColumnName` in `ImportExportTest`, and the
expected failure `titleThatIsAWellFormedHeaderSavesNoWrongKey`.

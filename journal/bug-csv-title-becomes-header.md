# A CSV title that named the key column became the header, and wrong rows were saved with exit code 0.

A model testing the operator's tools imported `Sorted by,Device` above `device,owner`, and got rows keyed by their owner. The real header was noticed only
in the next row, in the same column and with the same delimiter. A repeated header in another letter case was saved as a row.

`CsvTitleCheck` now reads the first 20 lines before a row is saved. It skips a title of one cell, and refuses a file in which either of two rows may be the
header. Repeated headers are compared without case. Refusing every later cell with the name would refuse ordinary data, so the rule uses
[its position](../docs/import-export.md#files-from-spreadsheets). No rule can be exact: `id,all` directly above `owner,id` is also a well-formed table, and is saved as one.

Cost: the first rows of a slow pipe wait for its 20th line or its end.

Tests: `noRowIsSavedUnderATitle`, `spreadsheetVariantsGiveTheSameRows` and `dataCellMayEqualTheKeyColumnName` in `ImportExportTest`, and the
expected failure `titleThatIsAWellFormedHeaderSavesNoWrongKey`.

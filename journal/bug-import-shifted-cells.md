# A CSV import saved shifted cells if every row had an unquoted delimiter, or the header ended with one.

A model checking the import fixes saved `1,Doe, J,admin,` under `id,name,role,note` with the role ` J`. Rows of a uniform width
counted as having trailing delimiters, and the error for other files advised adding one to the header.

A row may now have no more cells than the header or any other row, and a cell that starts with a space is refused before unnamed columns.
A file whose rows end with a delimiter that its header lacks must be edited, and one with unnamed last columns is read once more.

Before unnamed last columns, `SplitNumberCheck` also refuses two columns that form a number in every row, if one has a leading zero as in `1,000`.
Cost: a sheet with small numbers before zero-padded three-digit codes must lose its unnamed columns. The key column is exempt.

Still open: other shifts that give every row the header's width. `id,a,b,` over `1,34,180,` is both a shifted `34,180` and the correct export of
an age and a height with an unused last column. The same holds for `red,green` and for the decimal `1,5`. The bytes are equal, so any rule that
refuses one refuses the other.

Tests: `ImportExportTest.errorNamesTheLineAndTheCause`, `numberThatIsSplitInEveryRowIsRefused` and `adjacentNumericColumnsAreImported`.
`shiftedRowWithTheWidthOfItsHeaderIsRefused` is an expected failure.

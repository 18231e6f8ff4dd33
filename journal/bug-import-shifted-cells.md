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

No refusal both closes it and accepts what spreadsheets save. The import reads the same bytes in each pair:

| File | As a spreadsheet saves it | As a script without quoting writes it |
|---|---|---|
| `id,colors,note` over `1,red,green` | Three filled cells | `red,green` as one cell, and no note |
| `id,colors,note,` over `1,red,green,` | The same sheet with a formatted, empty fourth column | The same cell, an empty note, and a header that ends with a delimiter |

| Remedy | What it breaks |
|---|---|
| Refuse unnamed last columns until an option confirms them | Every sheet that ever had a cell to the right of its table. The first pair remains. |
| Refuse unquoted cells | Spreadsheets quote only cells that need it, so almost every file. |
| Refuse adjacent cells that could be one | Any two cells could. The rules above use the only evidence there is: a leading space or zero. |

One row without the delimiter in its cell has another width, and the import then fails. So the shift needs a writer that does not quote, and the same number of delimiters in every row.

Tests: `ImportExportTest.errorNamesTheLineAndTheCause`, `numberThatIsSplitInEveryRowIsRefused` and `adjacentNumericColumnsAreImported`.
`shiftedRowWithTheWidthOfItsHeaderIsRefused` is an expected failure.

# A CSV import saved shifted cells if every row had an unquoted delimiter, or the header ended with one.

A model checking the import fixes saved `1,Doe, J,admin,` under `id,name,role,note` with the role ` J`. Rows of a uniform width
counted as having trailing delimiters, and the error for other files advised adding one to the header.

A row may now have no more cells than the header or any other row, and a cell that starts with a space is refused before unnamed columns.
A file whose rows end with a delimiter that its header lacks must be edited, and one with unnamed last columns is read once more.
If the header and all rows have the same width and no space follows the delimiter, the file is well-formed and nothing shows the shift.
`ImportExportTest.errorNamesTheLineAndTheCause` shows the fix.

# A CSV import printed a resume line that was too high, and the resumed import skipped a row.

A model testing the operator's tools imported a quoted cell with a CRLF at its 200th character. A bad row on line 52 gave `--from-line 53`. Once the file was corrected and saved with LF, the resumed import succeeded without that row. 0.4.0 does the same.

**Cause.** Line numbers came from Jackson, which counts a CRLF twice if it spans two buffers.

**Fix.** The importer counts one line for each row, and the line breaks in its cells.

**Test.** `RowLineNumberTest.csvLineBreakAtTheEndOfABufferCountsOnce`. A first test, with random cells of up to 9,000 parts, passed without the fix.

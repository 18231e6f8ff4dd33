# An import stopped at a valid row, up to thousands of lines before an invalid byte.

**Found** by a model testing imports: a byte on line 3000 was reported as "on or after" line 1329.

**Cause.** `InputStreamReader` discards the text that it has decoded in the read that fails.

**Fix.** `DecodingReader` returns that text first. An invalid byte within the CSV header lookahead still fails at the header's line, before
any row is saved, because the check for titles is then incomplete.

**Test.** `ImportExportTest.stopsAtTheRowWithAnInvalidByte`.

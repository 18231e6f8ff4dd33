# `get` printed a marked row as invalid JSON

Found by a model that passed rows with [checksum markers](bug-markers-outlive-edits.md) through the commands. No release had the regression.

**Symptom.** `get` and `scan` without `--json` printed `"role"  \x09  \x09\x09 ... :"USER"`.

**Cause.** The checksum consists of spaces and tabs, and text output escapes each control character.

**Fix.** Text output prints the tabs of a marker as spaces. A put of that text has an invalid marker, which counts as none.
A checksum of spaces alone was not built: it would hold about 5 bits in the same length.

**What remains.** A CSV export writes such a row as Base64, because a spreadsheet does not keep tabs. Imports of JSON Lines, CSV and TSV, and a get and put through the etcd API, kept every byte.

**Tests.** `MarkedRowOutputTest`, with an expected failure for the CSV cell.

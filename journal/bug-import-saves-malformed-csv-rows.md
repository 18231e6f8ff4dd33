# An import saved a ragged first CSV row with shifted cells, and a repeated header with a byte order mark as a row.

**Found** by a model testing imports. `1,Acme, Inc,` under `id,owner,region` was stored with the region ` Inc`, and the next, correct row was blamed. The first row
of each resumed run behaved alike. `cat a.csv b.csv` stored the second header.

**Cause.** The first row defined the width, and the header was compared with the exact cells.

**Fix.** A row that is wider than the header is accepted only if a second pass over the file finds several rows, all of that width. Holding the
first row back until a second confirms it would still save two ragged rows in succession. A row that starts with a byte order mark is refused.

**Cost.** A file with a trailing delimiter on its rows but not its header is read twice, and refused on standard input.

**Tests.** `ImportExportTest.raggedFirstRowIsNotSaved`, and new cases of `errorNamesTheLineAndTheCause`.

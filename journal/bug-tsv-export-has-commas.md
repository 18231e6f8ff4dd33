# `export x.tsv` wrote commas.

A model testing the operator's tools saw it. The extension selected CSV, but not its delimiter. It now selects tabs, which `import` of 0.4.0
reads too. `--format csv` overrides the extension, and gives commas.

Tests: `ImportExportTest.exportDelimiterFollowsTheFileName` and `exportAndImportPreserveEveryByte`.

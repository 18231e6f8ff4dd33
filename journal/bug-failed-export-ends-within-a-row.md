# An export to standard output whose node died ended with invalid JSON.

A model testing the operator's tools saw the error object begin in the middle of a row. `ExportCommand` flushed its generator only after success. It now
flushes after a failure too.

Test: `ImportExportTest.exportWhoseNodeStopsPrintsWholeLines`.

# Some commands printed untrue messages or exit codes.

**Found** by a model testing the command line.

| Symptom | Cause | Fix | Test in `ImportExportTest` |
|---|---|---|---|
| `export > /dev/full` printed "exported N rows" and no error | Only `Main` checked the output, silently | The export checks it before its report, and `Main` prints an error | `exportFailsIfStandardOutputCannotBeWritten` |
| After a multi-line or empty row, the resume line plus 1 did not skip the bad row | It was the line after the start of the last good row | It advances to the failed row | `resumeLineIsThatOfTheMalformedRow` |
| `put KEY` and other invalid command lines exited with 1 | Only the parser's errors gave 2 | The commands' own checks throw `UsageException` | `invalidCommandLineExitsWithTwo` |

# `backup FILE` reported success for a file that could not be restored, if a second backup to FILE overlapped.

A model testing the operator's tools started a second `backup FILE` during the first. The first exited with 0, and FILE was the second's
partial download. `backup X` also deleted an unrelated `X.tmp`.

Every writer used the name `FILE.tmp`, which it deleted, created and renamed by name. That is safe only in a locked directory. Downloads and
`ArchivedState.saveSnapshot` now use a random temporary name. The command line creates FILE as a hard link, so of two overlapping
commands one fails, and an older snapshot never replaces a newer one. `export` shares that code.

Cost: after SIGKILL or a power loss, the temporary file stays until it is deleted by hand. SIGINT and SIGTERM delete it.

Tests: `FileSinkTest` and `OutputFileTest`.

# An interrupted `restore DIR` left its snapshot in the temporary directory.

A model testing the operator's tools found it. The restore could also complete after it had printed `CLOSED`, and its repetition was [refused](bug-killed-restore.md) until d619c207.

**Cause.** A signal ends the process without running the command's `finally` block.

**Fix.** The command registers the deletion with `ShutdownDelay`.

**Test.** `SignalTest.interruptedRestoreDeletesItsTemporarySnapshot`.

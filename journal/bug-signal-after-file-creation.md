# A signalled `export` or `backup` exited with 1 although its complete file existed.

A model testing the operator's tools found it. `revert --save-plan` shares the code.

**Cause.** A signal ended a command at once until it began to print, and the file gets its name before that.

**Fix.** `OutputFile.commit` calls `ShutdownDelay.beginCompletion` before it names the file. After an earlier signal no file appears, and after a later one the command gets 20 s to end.
The limit remains so that a stalled disk or an unread pipe cannot prevent the exit.

**Test.** `SignalTest.commandSucceedsOnceItsFileExists`.

It failed once with exit code 1 at a load average of 150 on 32 cores, and did not keep the command's output; now it does. The probable cause is not the signal:
an `export` whose new JVM ran for 20 ms in each 220 ended with `NO_QUORUM` before it had connected, and so before it created a file.

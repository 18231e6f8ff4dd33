# Command line

## Start-up time

Scripts run one JVM for each command, and a `put` took about 2 s of CPU. The figures
below are three alternating runs of `put a b --json` against five local nodes, on 32 cores with a load average near 90. They
rank the options; they are not figures for an idle machine.

| Option | Wall time, s | Creating the archive |
|---|---|---|
| No archive | 1.21 to 1.35 | |
| Dynamic class archive (`-XX:ArchiveClassesAtExit`) | 0.76 to 0.84 | one run, 2.6 s |
| Static archive from a class list | 0.68 to 0.72 | a run and a dump of 3.7 s |
| AOT cache (`-XX:AOTCacheOutput`) | 0.76 to 0.85 | 6.1 s, twice the size |

The dynamic archive won: one step for most of the gain. All three skip some of picocli's classes, whose class file version is
old. `StartupTraining` runs typical commands for it when `bin/revmirror` builds. `-XX:+AutoCreateSharedArchive` was not tried:
the archive would hold the classes of whichever command ran first, perhaps `--help`.

All rows include a second change, registering only the named command with picocli. Before it, the same command took 2.0 to
2.4 s of user and system time, and after it 1.65 to 1.68 s; those runs were minutes apart, not alternated.

## Defects found by using it as a script would

| Input | Was | Now |
|---|---|---|
| `put key -hello` | Parsed as `-h`: help, exit code 0, nothing written | A usage error |
| An argument that is not UTF-8 | The JVM substitutes U+FFFD, so other bytes would be stored | A usage error |
| A node fails during `scan --json` | The error object followed an unfinished line | One object with `rows` and `error` |
| `scan \| head` | Read every row | Stops within 1,024 rows |
| Piped reads into `shell --mirror` on a large store | Ran after 3 s, loaded or not | Wait while the load progresses |
| `bin/` on the `PATH` | `bin/mvn` found itself as Maven and recursed, to thousands of processes | It skips checkouts' scripts |

The first and last were seen in use; the others were found by reading the code.

For a read that fails midway, buffering the whole result would give a pure error object, but needs memory in proportion to
the scan. The exit code and the `error` member mark the result as incomplete instead.

Of 28 machine-made variants of a transaction file and 24 of a configuration file (line ends, byte order marks, comments,
number spellings), none was misread. Each rejection named the line, except for empty files, which now say so.

# A continuous backup that started before its volume was mounted destroyed the backup on that volume.

A model testing the operator's tools found it, also in 0.4.0. The process began a new backup in the empty mount point, then overwrote the volume's catalog with its own.
The next run deleted all earlier snapshots and segments as unlisted.

**Cause.** The writer used paths, and checked only that a file named `lock` exists.

**Fix.** Before it writes, renames or deletes a listed file, it checks the directory's device and inode. It exits if they have changed and the catalog is not its own,
or if the catalog shares no snapshot with its own, or lists a segment that is neither expired nor a part of one of its own.
A run also deletes only the listed files that expire. It keeps unlisted data files and damaged catalogs, under another name if it needs theirs, and truncates only its own failed writes.
So a kill within about 200 ms after a file's creation leaves [a file that never expires](bug-killed-backup-leaves-file.md).

**Open.** The check precedes the rename of each of the two catalogs, so a move that misses one check meets the next. A backup with a single catalog, as from 0.3.0,
loses that catalog if it arrives between a check and its rename. Its data files stay. Java has no atomic exchange of two files, and renaming `catalog` away first would make it vanish for readers and for `cp`.
A Python prototype replaced the catalog in a loop without syncs on ext4, while another was moved in, 200 times for each method:

| Method | Lost | Result |
|---|---|---|
| Check, then rename | 27 | The current method. The backup does it only every 200 ms. |
| Rename away, check, then hard-link | 0 | Rejected: `catalog` was absent at 171 probes, and not every file system has hard links. |
| `renameat2` with `RENAME_EXCHANGE`, then check | 0 | Not built: it adds a native call to every save of the client library, and the bug stays on file systems without that flag. |

**Failed attempts.** c2dbeb40 accepted any catalog that shared a snapshot with its own, and did not check the deletions at its start. A model that checked it lost the later one of two copies,
and all files of a volume that appeared during the start. 21fcd267 checked only the inode, and another model lost a backup whose files were moved into the directory.
After e6aa5eef exited in that case, a third found that the next run deleted the running backup's files, so those now move to a subdirectory.
That model also lost a later copy of the same backup, which shares a snapshot too. 7a8b683a compared all pairs of segments, which slowed a long backup.
53313a9e checked before the catalog's sync and took an unreadable catalog for its own: a fourth model lost 4 of 20 moved backups, and every one of another user.

| Rejected option, by reasoning | Why |
|---|---|
| Require the catalog that it wrote last | Putting back a copy of all files would stop the backup, and the next run would delete the later files. |
| Compare the last revisions | After a gap, the running backup is ahead of a copy that holds the missing revisions. |
| Keep a token in the lock file | Closing any handle of that file releases the POSIX lock. |

**Tests.** `ArchiveFilesTest.backupThatReplacesTheDirectoryIsNotChanged`, `catalogOfAnotherBackupInTheSameDirectoryIsNotReplaced`, `laterCatalogOfTheSameBackupIsNotReplaced`,
`backupThatIsMovedInAtAnyOperationIsContinued`, `backupOfAnotherUserIsNotReplaced`, `unknownFileSurvivesAStartWritesAndExpiry`, `runThatStartsFromAnEarlierCatalogKeepsTheLaterFiles`,
the control `earlierCatalogOfTheSameBackupIsReplaced`, and the expected failure `backupWithOneCatalogThatIsMovedInAtAnyOperationIsContinued`.

**Cost.** Each block reads both catalogs. With 40,000 segments, catching up on 150 MB took 4.0 s instead of 0.8 s in one run.

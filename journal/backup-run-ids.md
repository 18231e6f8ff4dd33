# Each run of a backup has its own file names

## Problem

Every backup named its files `catalog` and `REVISION.segment`, so a run could not tell its own files from another backup's, and any two could replace each other.
Models testing the operator's tools found one instance after another:

| Trigger | Loss | Fix in 0.5.0 |
|---|---|---|
| The volume is mounted after the start | The run replaced the volume's catalog, and the next one deleted all earlier files. | Check the directory's inode and the catalog before each write. |
| Another backup is moved in | The same. Four attempts each lost a backup: c2dbeb40, 21fcd267, e6aa5eef and 53313a9e. | Move the own files to `displaced-*`, and rename unknown files. |
| An unreadable earlier catalog is put back | The run moved its current catalog away. | Readers prefer a later displaced catalog. |
| A single catalog arrives between the check and the rename | That catalog: in 27 of 200 moves in a prototype without syncs | None. `RENAME_EXCHANGE` lost none, but needs a native call and support from the file system. |
| A kill just after a file's creation | The file never expired, because it could be another backup's. | None |
| An earlier copy is moved in | It replaced the last segment by a shorter one. Its later revisions were lost, and `export` failed with `CORRUPT_DATA` until the next snapshot. | None |

The checks also read both catalogs for each block: with 40,000 segments, catching up on 150 MB took 4.0 s instead of 0.8 s.

## Decision

Every name has the id of the run that wrote it, and a run writes no other name. Nothing can then be replaced, whenever it arrives, so the inode check, the
renaming and the displacement are deleted. The id starts with a part that all runs of one backup share, which shows whose an unlisted file is.

That leaves the choice among several catalogs. These options were judged by reasoning:

| Option | Verdict |
|---|---|
| Merge them | Segments overlap, and uptimes, retentions and revoked identities conflict. One backup's retention would delete the other's files. |
| Take the highest revision | A backup that began a minute ago in a mount point would hide a week of history. |
| Move the running backup away, as before | It guesses which one the operator needs, and cannot move the files that two copies share. |
| Use the one that covers all others, and otherwise refuse | Chosen. A late mount still needs no operator, because the run exits and its files are hidden. |

Keeping an earlier catalog adds a risk: it could silently stand in for a lost later one. So a run writes its catalog before its first data file, and readers refuse data files of a later run that has none.

**A wrong guess** was that ids alone make an earlier copy harmless. A copy taken during the same run has the same id, and its last segment is shorter.
The run therefore keeps that segment, at most about 33 MiB, in memory, and writes it again. A segment that was open at the copy and is closed at the move is still
truncated, and reported as a gap. Renaming a segment at each append would avoid that, but every reader would race with the rename.

## Attempts to break it

A model compared exports with the values that it had written, and found no wrong state:

| Trial | Result |
|---|---|
| A killed backup of 0.5.0 is continued, killed and continued | Every revision exports. |
| Two copies run side by side, and are then moved together and continued | Every revision exports. |
| Two different backups are moved together; a second run starts in a directory | Refused. |
| The directory is renamed during a run | The run rewrites its open segment, reports a gap, and the later revisions export. |
| 16 kills under load, with a snapshot every 2 s and restarts of the leader | 10 random revisions equal the replay of a watch. |
| 0.5.0 runs again in a directory that this version has continued | It continues its old catalog, and this version then refuses the directory as two backups. |

## Tests

`ArchiveFilesTest`: `backupThatIsMovedInAtAnyOperationIsKeptLikeTheRunningOne`, `earlierCopyThatIsMovedInCostsNoRevision`, `snapshotOfAKilledRunExpires`,
`earlierCatalogDoesNotSubstituteForALostOne` and `continuesADirectoryOfVersion050WithoutChangingItsFiles`.

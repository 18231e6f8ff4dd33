# Open: a killed continuous backup can leave a file that never expires.

The model that fixed [the late mount](bug-late-mount-destroys-backup.md) recorded it as a cost. It takes disk space, up to a snapshot's size, and loses no data.

**Cause.** The catalog lists a new file up to about 200 ms after its creation. The next run keeps unlisted files, because they may be another backup's.

| Rejected option, by reasoning | Why |
|---|---|
| Record the name, length and hash before the file's creation | Another backup of the same cluster can have an identical snapshot, and need it longer. |
| Record the inode, or keep a hard link | `cp` writes another backup's content into that inode. |
| Add the file to the catalog at the next start | Expiry then deletes it, whoever wrote it. |
| List the file before its creation | A kill then leaves a lost file, and readers report a gap. |

**Test.** The expected failure `ArchiveFilesTest.snapshotOfAKilledRunExpires`.

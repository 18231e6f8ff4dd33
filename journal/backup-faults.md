# Wrong clocks, lost files and revocations in backups

## Problem

After one commit from a leader whose clock was two days ahead, `export --time NOW` returned a deleted grant: a time meant "before the
first commit with a later time". A restore reinstated revoked certificates. A backup whose files had been deleted reported 0 gaps, and one
missing file made every revision unreadable. On a full disk it could not expire anything, because it wrote the catalog first.

## From a time to a revision

| Option | Verdict, by reasoning |
|---|---|
| The last commit with an earlier time | One commit from a clock that is behind selects a later state. |
| Fail unless the time separates all commits | Misses a wrong time on the last commit, and one commit disables `--time` for two days. |
| The backup's clock alone | The times that `history` prints would mean something else, and a backup that catches up knows no times. |
| The same separation, among the commits whose time the backup's clock verified | Chosen. One wrong clock costs only the times next to its commits. |

A commit happened after the backup's last confirmation and before its arrival, so its time must lie between the two, within 2 s. A forward
step of the backup's own clock counts only once a commit agrees with it; otherwise an idle backup would claim to be complete for the
future. The first version had no lower bound before the first confirmation, and `wrongClockNeverSelectsAWrongRevision` failed on the first
batch. The request of the first snapshot is now that bound.

Undetected are two clocks that are wrong alike, and an error of the backup's clock at its start while the store is idle.

## Other uses of wall clocks

| Use | Result |
|---|---|
| Retention and the snapshot interval | A snapshot stamped in the past expired all earlier ones, and one in the future stopped snapshots. Both now use the sum of monotonic run times. |
| The first revision of a restored cluster | A backup whose revision was ahead of the clock could not be restored. It now continues a day above that revision. |
| Session expiry | Already on the replicated monotonic clock. |
| The order of snapshot downloads | Unchanged: the client's time is only a priority. |
| `vouch` | See [the rejoin rule](rejoin-rule.md#two-vouches-from-one-disk). |

## Lost files

Removing lost files from the catalog would make a file that was only moved useless, so they stay listed, and readers and the writer
look at the directory. Rebuilding a lost catalog from the data files would lose the revoked names and the known end, so it has a copy, for
two more syncs in each save. Lost segments are not fetched again, although the cluster may still have them.

Since a missing old file is now harmless, expiry deletes first and writes the catalog afterward. A reserve file would also have worked, but
other programs can take the space between its deletion and the write.

In a trial on a 3 MiB tmpfs, continuing a directory of 0.3.0, another program filled the disk and the backup resumed by itself when a snapshot expired.
Deleting the directory next exposed a fault: the one-minute delay after a failed snapshot also held back the recovery. It is now 5 s while
the last revision cannot be restored.

## Revoked identities

The list is part of the membership and has no revision. Nodes already push it to every client that may read all keys, and answer a probe
only when they are current, so the backup stores the list that it holds at each probe reply. This needs no new message. A restore to an
earlier revision takes the latest list, because the purpose of a restore is never to readmit a stolen key. The list is part of the new
cluster id's fingerprint, so founders cannot start with different lists.

A backup reports itself as a watch named `backup`, with its restorable revision. A new probe state would make a 0.3.0 node wait for it in
the revocation barrier.

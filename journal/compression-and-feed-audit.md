# Audit of compression, the change feed and leases

A model that wrote none of this code ran it on real processes, recorded what the clients sent and received under faults, and checked the record against the promises.
It found one outage, and no loss, wrong answer or leak.

```sh
bin/revmirror version && bin/mvn -q -pl bench -am test-compile
journal/drivers/audit-mirrors-and-feeds .build/revmirror /tmp/audit 200 10 20
```

The driver runs three nodes, a continuous backup, two full and two partial mirrors with cache directories, three feeds, and a process with leases and bulk jobs.
Every few seconds it kills, pauses or empties a node, transfers the leadership, compacts, kills or pauses a client, or kills a mirror and overwrites a byte of its cache.

## Promises and checks

| Promise | Check |
|---|---|
| A value is read as it was written | Each value is a function of a vocabulary and a seed, which a row too short to be coded holds. Gets, `getAll`, scans and typed index lookups compute it again, also on snapshots held for up to 15 s. |
| P1, P4, P13 | Each saved write, and each recorded read of a full or partial mirror, equals the history at its revision. |
| A feed has each commit whole and once, with its previous rows | Feeds resume from their records after a kill, and read the backup after a compaction. Their keys, rows and previous rows equal the history. So do the listeners' keys and rows. |
| P3 | Each row that a transfer read is the row before its commit. Balances sum to 0, and a unique index has no duplicate. |
| P6, P7, P10 | A read is at or above the process's last commit. A fresh one is at or above any process's, and any read at or above the last barrier's. |
| P16 | Leases are renewed within 150 ms of their deadlines. Their keys end together and not early, a detached key stays, and no renewal succeeds afterward. |
| A bulk job's guard | Its lock is deleted while it runs. No row is newer than that, and its rows are exactly `getSavedRanges()`. |

The history is the record of one feed. That feed is itself checked against the writers' records, and each previous row against the row before it.
The values of 24 key groups change their vocabulary every 12 s, and most rows are deleted in one period of eight. They include empty, one-byte, all-zero, all-0xFF, random and 1 MiB values.

The checker reported each of six edits to a passing record: a dropped commit, a repeated one, a wrong previous row, keys outside the scope, a transfer one revision later, and a wrong read.
The checks of leases and bulk jobs were not shown to fail.

## Runs

The runs shared 18 cores with other work, at load averages of 40 to 180, so the rates say nothing about capacity. Each lasted 90 to 240 s.
"Small samples" replaces `CompressionPolicy` on the class path by one with a sixteenth of the sample size, which makes training and deferral that much more frequent.

| Code | Compression | Faults | Commits | Recorded reads | Leases | Bulk jobs | Violations |
|---|---|---|---|---|---|---|---|
| 642abd23 | On | 22 | 631,479 | 212,190 | | | 0, and the outage below |
| With leases, and the fix | On | 29 | 383,064 | 277,568 | 4,421 | 75 | 0 |
| 12d79d82 | On; a mirror had 53 tables, so some were evicted | 24 | 212,788 | 172,799 | over 3,676 | over 61 | 0 |
| 49034a82 | Small samples | 21 | 246,727 | 180,301 | 3,909 | 57 | 0 |
| 2d2bacf2 | Probably never began: too little data | 18 | 43,944 | 95,311 | 3,160 | 37 | 0 |
| 2d2bacf2 | On | 15 | 86,566 | 84,657 | 2,619 | 41 | 0 |
| 2d2bacf2 | Small samples, from 8 MiB of data | 19 | 454,996 | 227,659 | 3,534 | 59 | 0 |
| 2d2bacf2 | Small samples; on, off or from 8 MiB at each start. Only mirrors were killed. | 19 | 71,856 | 46,153 | 1,796 | 25 | 0 |

In the third run, a mirror of 0.5.0 read and committed beside the leases, and the current library then started from its cache directory. Both recorded only right rows.
The checker reported the two starts of 0.5.0, whose listener got no first `onReload`. A second start of the current library did not catch up within 45 s, at a load average of 120.
The column of bulk jobs counts those that ended with `GUARD_FAILED`.

## The find

A feed with previous rows failed at every poll once it had to read a value within about ten bytes of 1 MiB from a backup. `ReplayedRows` appends a row's revisions to its value,
and stores that in an engine, which has the store's limit. It now keeps the excess bytes on the heap. `ChangeFeedTest` covers it.

## Single scenarios

These ran once, from the command line. All behaved as documented.

| Subject | Scenario |
|---|---|
| `init` | 12 rounds of three concurrent commands, with a node killed at the proposal or the commit point, and emptied in six. Each round formed one cluster. With two disks lost, none was formed, and `recover` kept the row. |
| `import` | A wrong type, an open quote, invalid UTF-8, a repeated key and a unique violation late in a file; SIGINT and SIGTERM at four moments. The rows saved were exactly those reported. |
| Disk quota | 800 MB of updates to 40 MB of rows at a quota of 300 MiB: no refusal, and at most 252 MiB on disk. |
| `restore` of 0.5.0 | It refuses a backup with a schema or a lease, as `CORRUPT_DATA`. It accepts one that never had a schema, and one whose schema was dropped. |
| `restore` | A file and a continuous backup keep leases and their keys, which then expire. A feed's old position gets `HISTORY_MISMATCH`. |
| `recover` that loses commits | Kept positions resume with the right previous rows. Lost ones fail, and a backup is read only up to the last common commit. A lease keeps its keys. |
| A limited certificate | Its feeds of other keys are denied, also with a backup. The decrypted traffic and the cache of its mirror have its own keys, and none of the other keys of the same lease or commit. |
| A lease of 25,000 keys | A node that had received it in a snapshot led and revoked it. The six keys that had been detached or moved stayed. |

## Not tested

- Partitions, power losses, clock steps, five nodes, TLS under faults, and transfers between mirrors.
- Compression that begins at the real threshold of 256 MiB, and the bound of 256 MiB on deferred values.
- A leader's crash between the commits that end one large lease, and the limit on the memory of leases.
- A feed on a mirror or across the renumbered tail of a recovery, and a kill of `watch`. The killed feeds used the Java API.
- A damaged symbol table with a matching hash. Damage to a cache was one random byte, in 24 restarts, some of which had no snapshot yet.

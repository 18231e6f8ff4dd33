# Memory and disk quotas

## Problem

A bulk job larger than the nodes' memory ended the cluster. With three nodes under `ulimit -d` of 2 GiB, an import of 2 KB rows made
two of them exit with `OutOfMemoryError` at 560 MiB of rows. No write had been refused first.

## Decisions

| Question | Chosen | Rejected, by reasoning unless a number is given |
|---|---|---|
| Where is the limit kept? | Each node measures its own and sends it with its heartbeat. The leader decides. | A replicated alarm, as in etcd: it needs a new log format and someone to clear it. A refusal needs no agreement, because only the leader validates. |
| Whose memory use counts? | The leader's, every 10 ms, against each voter's quota. | Each follower's own: one that lags or is down reports too little, and then cannot catch up. |
| Which memory counts? | Allocated, less old versions. | Reserved memory does not fall after scattered deletes, so writes would never resume. Allocated memory alone keeps counting deleted rows while the row history holds them. |
| Small rows are deleted and large ones inserted | At 1.5 quotas of reserved memory, a node reports the largest row that its free blocks can take. Only larger rows are refused. | Ignoring it: reserved memory grows with each change of row size. |
| How large is the quota? | 40% of the capacity: 1 quota of data, 0.5 for old versions and gaps, 1 for a snapshot install. | Freeing the old engine before an install would allow about 65%, but the consensus core may still reject the snapshot, and reads use the old engine until then. |
| One follower's disk is full | If its file system is too small for the store, growth stops. If other programs filled it, the cluster goes on and that node exits. A second such node stops growth. | Always stopping lets one machine's stray log file stop five nodes. Waiting for a majority uses up all fault tolerance. |
| Deletes grow the log | Near the quota a node shortens its history, and writes checkpoints without waiting for the leader. | Asking the leader for them makes all nodes pay for the smallest. |
| Changing `true` to `false` at a quota | It was refused for its one byte. Commits that create no row and add at most 256 bytes a row may now use 1/32 above the quota, and at least 8 MiB, since imports overshot by 2 to 3 MiB. | Admitting them without a bound: repeated small updates would exhaust the memory. Counting only bytes would let an import of small rows take the headroom. |
| Index builds | They wait. | Failing them discards the work. Upgrades of ready indexes repair answers, so they continue. |

## Trials

`unshare --mount cli/src/test/hosts/quota-trial LAUNCHER PORT SCENARIO` runs three node processes. The machine was shared, so there are no timings.

| Scenario | Result |
|---|---|
| `memory`: `ulimit -d` 2 GiB | Refused at 321 MiB against a quota of 319 MiB. Backup, deletes, compaction and a snapshot install worked, and 500,000 small rows were then imported. Peak resident memory was 1,190 MiB: 384 for the engine, 512 for the heap and about 295 for the rest, for which 320 are allowed. |
| `disk`: one node has 400 MiB | Refused at 163 MiB against 160 MiB. The same steps worked. |
| `foreign-files` | One full file system: that node exited and the import completed. Two: refused, naming both. Writes resumed once the files were gone. |
| `fragmentation`: quota 128 MiB | After every second 200-byte row was deleted, 1,000-byte rows were refused at 192 MiB reserved. 50,000 rows of 150 bytes then fitted without more memory. |

A node under a parent group with a limit of 2 GB derived a quota of 51 GB. With cgroup v2, the JDK's `getTotalMemorySize` reads only the
process's own `memory.max`, so the node now reads every ancestor. The heap needed no change: HotSpot searches the ancestors itself. With mock
v1 files and 2 GiB on the parent, it chose a heap of 512 MiB. Both versions were tested with mock files only.

## Wrong guesses

- The first disk trial was refused at 56,430 rows, with 61% of the quota in use three seconds later. For up to a second, a new checkpoint and the log
  that it replaces both counted. Deleting the log at once moved the refusal to 87,714 rows and 91%.
- Limiting open views to a quarter of the quota expired the checkpoint of a compaction, because the discarded row history is charged to its view.
  The retry succeeded but had lost the request to compact, so `compact` timed out. That fault was older than the quotas. The request now
  stays until a checkpoint covers it; the first attempt can still fail, which costs 5 s.
- The JVM ignores `ulimit -d` when it sizes the heap. The leader grew to 1,479 MiB, and its quota fell to 135 MiB. The launcher now passes the limit on.

# A feed behind a hot key never caught up, and blocked other clients' scans and watches

A model found it: a feed that resumed after 600,000 increments of one counter did not catch up, four of them occupied every read worker,
also after their client had exited, and two `etcdctl watch --prev-kv` stalled the other watchers of their loops.

**Cause.** A row's versions form a list, newest first. Each previous row walked it from the head, so `n` changes took `n * n / 2` steps, and one page of 4,096 rows took many seconds.

**Fix.** `VersionIndex` holds every 64th version of the row history by row id and revision. A reader that has followed 8 links continues at the nearest entry.
It serves every read of the engine, so etcd ranges at a past revision and old views gain too. A page is bounded work again, and needs no cancellation.
The write count starts again after a deletion, so a row's last version is indexed with a probability in proportion to the versions since the previous entry.
Without that, a lock key that is put and deleted in turn would have no entry. The class comment says why readers need no lock.

| Option, not built | Why not |
|---|---|
| One walk for each page | Still quadratic, divided by 4,096; and a watch has one event in each small batch |
| A cursor that continues across pages | Addresses are valid only under a pin, and a held pin retains every later write |
| Skip links in the versions | 6 more bytes in every row of every mirror, and relocation would have to repair them |
| A time budget alone | Protects the others, but the feed still never catches up |

| On four cores, shared by the nodes and clients | Result |
|---|---|
| A feed after 600,000 increments | 1.2 s |
| After 4.5 million | 5.9 s, with no wrong previous row |
| After 6 million | `COMPACTED`: the row history of 256 MiB holds 4.8 million such versions |
| Four feeds after 4.5 million | Done within 30 s; no call of another client failed |
| Two `prev_kv` replays of 3 million events | Another watcher waited up to 0.7 s, including the start of `etcdctl put` |

**Cost.** `ApplyBenchmark` with `-DhistoryRevisions=200000`, one run against 0.6.0: updates 1.00 and 1.04 times as fast with 2,000 and 500,000 rows, `fleet` 0.96 and 1.00.
About 80 bytes of heap for 64 versions of a node's row history. Mirrors keep no history, and have no entries.

**Test.** `HotRowHistoryTest`. Without the index it times out, and without the relocation of entries it crashes the JVM.

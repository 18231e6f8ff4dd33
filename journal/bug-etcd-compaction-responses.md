# Unlike etcd, the etcd API refused a first `Compact(0)` and put a revision in the header of a compacted watch.

A model testing the etcd API against etcd 3.4.23 found both.

**Cause.** The compact revision started at 0, and etcd's starts at -1. `WatchStream` used one header for every cancellation, whereas etcd leaves the
revision at 0 after a compaction, also in later versions (`server/storage/mvcc/watcher_group.go`).

**Fix.** A leader starts at -1 if nothing has been compacted. `Compact(0)` is not replicated, since 0 means "no compaction" in the log format, so the
next leader accepts it once more. The header of a compacted watch has revision 0.

**Test.** `EtcdDifferentialTest` compares both with etcd.

# An etcd watcher that resumed during a `vouch` kept the lost commits, without the compaction error.

A model checking the revision skip found it with syncs of 400 ms. The watcher had seen a revocation that the vouch lost, and its cache kept that value.

**Cause.** Nodes served linearizable reads between the election and the batch that skips revisions. A watcher created then was ahead of the store, and only
its creation compared it with the compact revision.

**Fix.** A read waits until the node has published the membership's minimum revision. The skipping batch also cancels each watcher that continues after a
skipped revision. Reads after a vouch wait for one more commit.

**Tests.** `EtcdVouchTest`, `VouchRevisionTest.noLinearizableReadPrecedesTheSkip`.

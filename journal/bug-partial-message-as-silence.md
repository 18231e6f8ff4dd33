# A partly received message counted as silence, so one large commit kept mirrors on a slow link `STALE` for good.

A model testing scale found it with 2 MB at 5 Mbit/s. Each timeout for a silent node discarded the partial message, and the next attempt
began it again. `watch`, the continuous backup, commit uploads and links between nodes shared the mistake, and a `StoreClient` asked every node for a copy of a large reply.

**Fix.** `Connection.isReceivingMessage` reports the progress of an incomplete message.

- A stream leaves its first node as before, since that node may be the slow one. The next gets a `TransferTimeout`.
- A read requests no further copy while two replies arrive, and then for 30 s none while one does. The first such read can still time out.
- A node reports the progress of an upload, which restarts the client's reply timeout.
- A link between nodes stays open while bytes arrive. [Elections](bug-large-entry-elections.md) still ignore them.

60 mirrors that share 100 Mbit/s serve that commit after 19 s and 176 MB. The transfer alone needs 9.6 s and 120 MB.

**Tests.** `SlowTransferTest`, `TransferTimeoutTest`.

A model that checked this fix found that commits kept uploading after their timeout, and blocked the client's later ones for 57 s. Upload progress now counts only
up to the commit's deadline (`RpcConnectionTest.uploadProgressPostponesATimeoutOnlyUpToItsLimit`).
It also kept a mirror stale for 15 s on a second slow follower beside a fast leader, so a mirror now tries every node first (`SlowTransferTest.mirrorLeavesEverySlowFollowerForAFastLeader`).
That delays the recovery on a mirror's own slow link: from 11 to 13 s for one mirror, and from 19 to 27 s for 60, against transfers of 3.2 and 9.6 s.
At 2 Mbit/s, 1 MB took 20 s instead of 7. All three exceed the finder's limit of twice the transfer plus 5 s.

**Open.** For 30 s after two slow replies, a `StoreClient` read waits for one slow node. Without that memory, each read on a slow link would share it with a second copy.
`SlowTransferTest.readLeavesOneSlowNodeAfterAllLinksWereSlow` is an expected failure.
Until it requests a second copy, the client sees the same in that test as in `readRequestsNoFurtherCopyWhileRepliesArrive`, which forbids the copy.
So no rule on `isReceivingMessage` passes both.

**Attempt, undone.** f1801a37 requested the copy in the last third of the timeout, if the reply was too slow or still queued. That fixed the case, but a model that checked it
limited the client's own link to 12 Mbit/s: the copies delayed the other replies, and 27 of 30 reads failed instead of 8 of 31.

The limit on upload progress let [a queued commit restart an upload](bug-queued-commit-restarts-upload.md).

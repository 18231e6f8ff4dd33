# The outcomes of closed clients grew until no node could download a checkpoint, and then until every checkpoint failed and filled the disk.

Two models, testing transactions and stress, found it with short jobs that used `beforeCommit`. Beyond 3.7 million outcomes a returning node never
caught up. Beyond 14 million, each idle node wrote an unreadable 153 MB file every 5 s.

**Causes.**
- A client that ends leaves its last 10 s of announced outcomes for 24 hours. Only the sessions and each one's outcomes were bounded, not their product.
- The table is the manifest's attachment, which was sent in one frame of at most 32 MiB.
- The writer accepted a trailer above the reader's limit of 128 MiB, and a file that could not be opened after its rename was in no list.

**Fix.**
- Outcomes are delta-encoded, on the heap and in table format 3: 1 to 3 bytes each, instead of 9 in a file and 24 to 48 on the heap.
- The table counts its encoded size. From 32 MiB on, the leader limits what each session may add, so it stays below 94 MiB. The limits are in
  [write-path.md](../docs/write-path.md#sessions). Their cost is `OVERLOADED`, first for clients with `beforeCommit`, once 10 to 30 million outcomes were left within a day.
- An attachment above 1 MiB is fetched in parts, so a table that 0.4.0 has filled can be sent, also in the old format before the upgrade is recorded.
- The writer checks the trailer's limit, and a checkpoint that fails is deleted under either name.

A directory that 0.4.0 has filled opens as before: the oversized files count as damaged and are deleted, and the log still reaches back to the last readable checkpoint.
Its checkpoints succeed again once every member runs 0.5.0.

**Rejected.** Acknowledging on `close()`, or expiring the oldest sessions: both drop outcomes that P2 promises to a process that dies just after its result.
One limit for the whole table: it would refuse every commit, revocations included, for up to a day.

**Tests.** `SessionLimitTest`, `LargeAttachmentTest`, `SessionTableTest`, `OutcomeTableTest`.

# At the disk quota, a download that was slower than one checkpoint never finished

A model testing the nodes' storage found it. With two small updates a second, a backup, a new mirror and an emptied node restarted again and again.

At the quota a node wrote a checkpoint every second, and kept a superseded one only up to a third of the quota. Raising that bound would
overflow the disk: three checkpoints need 120% of it. A held checkpoint may now use the space of the next one while none is being written,
and the node postpones its own next checkpoint while headroom remains. A requested checkpoint still takes the space back.

Cost: room from deletes appears up to one download and 10 s later.

The tester also saw `backup --timeout 60` run for 70 s. The timeout bounds the retries, as `AdminClient` documents, and the last attempt was
still downloading. Interrupting it would fail large backups at the default of 600 s, so only the option's help changed.

Tests: `RetentionTest.downloadAtTheQuotaKeepsItsCheckpointWhileCommitsContinue`, and the two `heldCheckpointYields` tests for the bound.

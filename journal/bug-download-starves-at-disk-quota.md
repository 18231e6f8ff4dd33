# At the disk quota, a download that was slower than one checkpoint never finished

A model testing the nodes' storage found it. With two small updates a second, a backup, a new mirror and an emptied node restarted again and again.

At the quota a node wrote a checkpoint every second, and kept a superseded one only up to a third of the quota. Raising that bound would
overflow the disk: three checkpoints need 120% of it. A held checkpoint may now use the space of the next one while none is being written,
and the node postpones its own next checkpoint while headroom remains.

A requested checkpoint still took the space back. Two single backups cannot starve each other, because a retry requests no checkpoint. Repeated ones can: beside a loop of `backup`
and `compact`, a backup that needs 45 s had not finished after 150 s. A requested checkpoint now waits too, for up to 5 minutes, and that backup takes 57 s.

Cost: room from deletes appears up to one download and 10 s later. `backup` and `compact` may wait as long, up to the 5 minutes.

Still open: a download that needs longer than those 5 minutes restarts. Without the bound, one stuck download would make every backup time out. Deleting the newest checkpoint
in place of the held one would make recovery depend on history that may be gone.

The tester also saw `backup --timeout 60` run for 70 s. The timeout bounds the retries, as `AdminClient` documents, and the last attempt was
still downloading. Interrupting it would fail large backups at the default of 600 s, so only the option's help changed.

Tests: `RetentionTest.downloadAtTheQuotaKeepsItsCheckpointWhileCommitsContinue`, `requestedCheckpointWaitsForTheDownloadThatHoldsItsSpace`, and the two `heldCheckpointYields` tests
for the bound. `downloadOfTenMinutesOutlastsARequestedCheckpoint` is an expected failure.

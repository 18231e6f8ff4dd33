# A continuous backup whose volume was mounted during its start replaced the remembered retention with 7 days, and deleted older history.

A model testing the operator's tools found it, also in 0.4.0.

**Cause.** The command read the remembered options from the empty mount point, waited for a leader, and then applied them to the volume's catalog.

**Fix.** Unset options come from the catalog that the run continues. `ContinuousBackup.startWithStoredSchedule` does the same for Java programs.

**Test.** `ContinuousBackupTest.volumeThatAppearsDuringTheWaitForALeaderKeepsItsSchedule`.

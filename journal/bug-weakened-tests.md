# Three tests had become weaker than the checks that they replaced.

A model reading the journal found them. Each now has a deterministic check, which failed with a planted fault. The existing assertions are unchanged.

| Lost check | New test | Planted fault |
|---|---|---|
| Long evaluations pause while others commit | `FlowControlTest.longEvaluationsThatReplicateNothingPauseWhileOtherClientsCommit` allows two in 500 ms, as the original did. The cost is now counted, so the requests do real work. | `ExpensiveLane` charges nothing for an evaluation |
| Equal memory after each reload; `ReportedBugTest` allows a spread of 1 MiB | `ReloadMemoryTest` requires equality, in the simulation | Each load allocates 128 KiB more than the last |
| Neither version of that check could see a leaked copy | `MirrorSyncTest.reloadFreesTheOldCopyBeforeItLoadsTheNext` | The load does not wait for the old copy's release |
| Seed 57 of `SlowFollowerTest`, which now passes with the old backoff | `SlowFollowerTest.hedgingCoversOutputDelayWhileFetchesAreSlow` delays the fetches itself, and has the same limits | The old backoff of 16 times the excess: seeds 1 to 12 all fail with it, and all pass without it |

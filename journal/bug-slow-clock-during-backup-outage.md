# `--time` selected a later state if the leader's clock was slow while the backup was stopped.

A model testing the operator's tools set the leader's clock 20 s back and stopped the backup for 35 s. The backup accepted any commit time between
its last confirmation and the commit's arrival, so its tolerance was the length of the outage. A clock that is ahead could likewise make an old commit look current.

Refusing every late commit would be exact, but would disable `--time` for each outage although all clocks are right. Instead, nodes report their wall clock in
their status. A late commit's time counts if the previous commit's did, and if every member's clock agrees once the commit has arrived.

Cost: the times of commits that arrive late do not count while a member is unreachable or older than 0.5.0. A silent member delays the backup by 2 s, at most once in 30 s.

Still open, because every observation is the same as with right clocks: a leader's clock that goes wrong after the last saved commit and is corrected before
the backup resumes, and a leader and a backup whose clocks are wrong alike.

Tests: `ArchiveFilesTest.wrongClockDuringAnOutageOfTheBackupSelectsNoRevision`, and the expected failures `clocksThatAreWrongAlikeSelectNoOtherRevision` and
`clockThatIsWrongOnlyDuringAnOutageOfTheBackupSelectsNoLaterRevision`.

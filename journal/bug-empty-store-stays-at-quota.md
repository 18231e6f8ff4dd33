# A store without any commit stayed at its disk quota.

A model testing the core filled a quota of 16 MiB with [recorded etcd deletes](bug-revert-after-empty-etcd-delete.md) of absent keys. Puts then got `QUOTA_EXCEEDED` until a `compact`.

**Cause.** `Retention` requested no checkpoint at the initial revision, where the log used to stay small. It now does so whenever a checkpoint would release much of the log.

**Test.** `RetentionTest.quotaCausesACheckpointBeforeTheFirstCommit`.

# `connect()` failed on every start if loading the cache directory took longer than `connectTimeout`.

A model testing the client library found it with a slow disk, and with 8 million rows on one processor.

**Cause.** Only a download and the revision of an installed engine counted as progress.

**Fix.** Each finished task of the cache and each replayed block of its log count too. Counting a running load as progress would have let a stalled disk block `connect()` forever.

**Test.** `SlowCacheDiskTest.connectWaitsForALoadThatAdvances`.

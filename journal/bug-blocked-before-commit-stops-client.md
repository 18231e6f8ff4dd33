# One blocked `beforeCommit` action ended all writes of its client

Found by a model that tested real processes.

## How it showed

The `beforeCommit` action of one blocking `write` did not return. After 262,144 further commits of other threads, every write of the client failed with `OVERLOADED`.

## Cause

An attempt whose id the application has received stays above the session's watermark until its call has ended. A blocking call ends on its caller's thread, which the action had blocked.

## Fix

After 60 s or 65,536 later attempts, the attempt is treated like one with an unknown outcome. The store retains it by itself for 24 hours, and the watermark moves on.
Opening a new session instead was rejected untried: the old one would keep all outcomes above its watermark in the session table.

## Test

`ClientSessionTest.announcedAttemptOfABlockedCallIsRetainedWithoutHoldingTheWatermark`

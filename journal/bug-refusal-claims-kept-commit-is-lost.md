# After a `vouch` that lost nothing, a refusal said that a kept commit was lost.

A model testing vouches found it on real processes. A mirror first read the last commit under a leader whose disk was then destroyed. It was refused, as documented, but with "a vouch has lost the commit".

**Cause.** One message served skipped revisions, which are lost, and revisions of [the tail](bug-vouch-commits-abandoned-tail.md), for which the process cannot tell.

**Fix.** For the tail, the message is "a vouch may have lost the commit", in the check of a new leader and for a late reply. Two existing assertions on the tail expect that text now.

**Test.** `VouchedTailTest.refusalDoesNotClaimThatAKeptCommitIsLost`.

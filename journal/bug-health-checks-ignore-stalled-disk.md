# `safe-to-stop` and `ready` counted a follower whose disk synced nothing, and the approved stop ended all commits.

Found by a model testing the nodes, which blocked `fdatasync` on one follower.

**Cause.** A follower answers heartbeats and applies commits without its own sync, and the checks looked only at those.

**Fix.** A node has caught up only if its synced log also reaches the leader's applied position at the start of the command. That covers `ready`, `safe-to-stop`,
`transfer-leadership`, promotions and `member remove`. The status already had that position, so it works with older nodes. A disk that stalls after the last write shows at the next one.

**Test.** `AdminOperationsTest.followerWhoseDiskHasStalledHasNotCaughtUp`.

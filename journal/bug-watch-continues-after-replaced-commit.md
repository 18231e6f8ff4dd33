# `watch` continued after a `vouch` had replaced a commit that it had printed.

A model testing vouches found it on real processes, also in 0.4.0. A watch printed a revocation, and a vouch committed [an abandoned put](recover.md) at that revision.
The watch continued without printing the put, and so did a new `watch --after` that revision.

**Cause.** A watch resumed by its revision alone. Only a backup and `revert` compared history hashes.

**Fix.** Every `BatchStream` keeps the hash of its last batch, or of the probe at which it started, and checks the next batch against it. So a running watch continues after a vouch that lost nothing.
A stream without a hash asks the node for the skipped ranges, and refuses an ambiguous revision. That also covers `revert` after a gap. `history` reads only the backup.

**Cost.** `watch --after` opens one more connection at its start. If most disks are destroyed, it refuses a revision of the tail even if nothing replaced it.

**Tests.** `WatchAfterVouchTest`.

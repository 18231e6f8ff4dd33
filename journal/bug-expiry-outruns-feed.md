# Rows that expired together ended a running feed with `COMPACTED`

A model found it with 60,000 rows of 10 KB and a consumer that never blocked.

**Cause.** Deletes are paced by their cost to the leader and the mirrors, which is that of their keys. A feed with previous rows must transfer the values,
and the row history, 256 MiB or half of the data, dropped them first.

**Fix.** While a feed holds the row history, `DeletionBudget` limits expiry to 32 MiB of rows a second. The first step of a sweep needs no budget, and leases have their own,
so an index's backlog delays neither a few rows of another index nor a lease. A lease of up to 64 KiB never waits for the budget,
since [large leases delayed a lock](bug-large-leases-delay-lock.md). Without such a feed nothing changes.

Pacing by the feeds' reported positions was not built. It needs the same minimum rate, or any reader could keep expired grants readable by reading slowly,
so it guarantees no more, and it needs a new message.

On four cores, `revmirror watch --previous` then delivered all of 60,000 such deletions, and all of 600,000 in 181 s.

**Cost.** With such a feed, each GiB of rows that are due together takes 32 s.

**What remains.** A consumer below that rate loses its previous rows once it lags by the row history, as it does behind clients' writes. Up to 256 leases end at once, and one
commit deletes up to 4,096 keys of a lease, before the budget is charged. Small leases are not limited. An etcd watch with `prev_kv` does not hold the history.

**Test.** `ExpiryRateTest`.

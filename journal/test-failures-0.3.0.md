# Test failures during 0.3.0

These are the failures that no design entry records. [audit.md](audit.md) has fault seed 3004 and simulation seed 3003230,
[identity.md](identity.md) seed 513, and [slow-followers.md](slow-followers.md) seed 57, which [delay-measurement.md](delay-measurement.md) explains.

| Failure | Cause | Fix |
|---|---|---|
| The simulation reported `DIGEST_MISMATCH` after 6e95d77 | The digests of `applyBatches` still included a dropped or failed index, so replicas that grouped batches differently disagreed. | 938375c0 |
| Seed 1368, and a cold start that hung in seed 20099 | `PeerLink.isUnused` ignored pending connections, so a node never answered a leader that its log did not list yet. | 403f34b4 |
| `TransactionTraceTest` found no time in the stream queue, once | A client loop sent a batch before the core loop had recorded its apply time. | 465b72f1 |
| The `former-founder` reproduction ended with a set-up error, once | **Unknown.** Later runs passed, which does not explain it. | None |

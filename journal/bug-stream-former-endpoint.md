# A former endpoint that another cluster reused ended a watch and a continuous backup.

A model testing the operator's tools replaced the only configured node, gave its address to another cluster, and restarted all members. Both streams ended
with `CLUSTER_MISMATCH`, because `StreamEndpoints` accepted a majority of the configured endpoints even if none was a member.

Only the members count once a stream follows a node at its member endpoint. Otherwise the configured endpoints count too: behind a proxy, only they can
report a revocation.

Tests: `clusterMismatchOfAFormerEndpointIsNotPermanent` and `revocationIsPermanentIfOnlyAProxyIsReachable` in `StreamFailoverTest`.

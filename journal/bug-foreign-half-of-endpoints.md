# A client used a foreign cluster if half of its endpoints were foreign and the others were down.

Found by a model analyzing [cluster selection](client-identity.md), which kept it as a limit.

**Cause.** Exactly half of the endpoints sufficed if no endpoint reported another id. That rule served lists of former and current hosts, which look the same
to the client.

**Fix.** The rule is gone: more than half must belong to the cluster, as the manual says.

**Cost.** A starting client half of whose endpoints are no members gets `NO_QUORUM` with the list of endpoints. It needs a corrected list or
`expectedClusterId`. Members that are merely down still count.

**Test.** `ClusterSelectorTest`, whose layout `aaBBBa` selected the foreign cluster without the fix. Its three layouts with a retired half now expect no
cluster, or have a majority.

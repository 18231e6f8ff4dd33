# A rollout, a drain or a rollback stopped a second pod before the first was reachable again.

Found by a model testing the chart with three voters, which lost their majority for 6 to 18 s.

**Causes.** Disruption budgets, and parallel StatefulSets before Kubernetes 1.34, ignore `minReadySeconds`, so the next pod stopped while DNS caches had the last one's old address.
A rollback runs no `pre-upgrade` hook, and deletes the last pod even while another is down.

**Fix.** The pod enforces both rules. Its readiness probe is `/readyz?min-ready-seconds=N`, which replaces the StatefulSet's field, and its `preStop` hook waits for `safe-to-stop`.

| Rejected untried | Why |
|---|---|
| Readiness requires that the node's own name resolves | Its cache says nothing about those of other nodes and clients. |
| The delay restarts whenever the node was unready | Each election would make all pods unready for 30 s. |
| A `pre-rollback` hook that runs `ready` | It refuses the rollback of a pod that cannot start, and misses `kubectl rollout restart` and releases of older charts. |

**Cost.** An installation or a cold start is ready 30 s later, though it serves as early as before. Each deletion starts a JVM, and one that would end the majority, as `helm uninstall` can, waits for two minutes.

**Open.** The hook takes no lock, so two pods that are deleted together can both pass. A rollback to revision 1 creates the `init` job again. That forms a cluster only if every volume is empty and `clusterId` is unset;
as a `post-install` hook, the job would deadlock `helm install --wait`.

**Tests.** `MonitoringServerTest.minReadySecondsDelaysReadiness` and `ChartTemplatesTest`.

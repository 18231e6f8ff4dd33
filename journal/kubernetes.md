# The Helm chart

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who runs `init` | An ordinary job, rendered only at the installation | A post-install hook: `helm install --wait` runs it only after the pods are ready, which they become only through it. A job at each upgrade: after the loss of all volumes it would form an empty cluster unasked. |
| The node id | The pod index label, with ordinals from 1 | A shell script that parses the host name |
| The marker | An `emptyDir` in memory | A host mount, which the `restricted` level forbids. The price: after most pods are replaced at once, every pod must run. |
| A rollout while a node is down | A pre-upgrade hook runs `ready` | `OrderedReady`, which waits for all pods but cannot start a cluster. A disruption budget limits only evictions. |
| Another `voterCount` | Refused | Scaling down stops voters that still count, and a removed id cannot return. |
| Certificates | One secret for all nodes | One for each: a pod template cannot select a secret by ordinal, so each pod would mount all keys anyway. |

These were decided by reading and case analysis. Only the chosen options were run.

## Measurements

`deploy/test/check-chart`, with Kubernetes 1.34.3 and Helm 4.2. Five nodes with TLS, the control plane and the client shared 5 busy cores, so a JVM took several seconds to start.
Eight writers each commit one row after another. A hosts file stands in for DNS, and has no cache. Each cell is one run; no run lost an acknowledged row.

| Step | Failed commits and refused reads | Longest gap of a writer, without the AOT cache | With it |
|---|---|---|---|
| Rolling upgrade, with five new addresses | 0 | 345 ms | 401 ms |
| An eviction; a second one and an upgrade are refused | 0 | 191 ms | 172 ms |
| The leader loses its volume | 0 | 144 ms | 159 ms |
| All containers are killed | Until they resume | 21 s | 22 s |
| All pods are deleted, and one is held back for 20 s more | Until it returns | 50 s | 56 s |
| All pods and two volumes are deleted | Until they resume | Not run | 28 s |

The first start took 23 and 28 s. The upgrade changed the image's tag, but not its jars.

## What failed

The first test of the restore began before the pods' JVMs had read their directories. Three nodes thus started on the restored data, and another joined them empty, so its own `restore` was refused.
No row was lost, but with more empty nodes no leader would be elected. The guide now waits until every node logs that it is empty.

In the second, the `export` after the restore timed out, and twice more on the same volumes, while the nodes warmed up on cores that other programs saturated. With the nodes at a lower priority
it succeeded, and had the expected checksum. The script now repeats a failed export, but not one with another checksum.

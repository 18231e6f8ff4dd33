# Differences that broke etcd's tools

`EtcdDifferentialTest` compared only random small requests. Five differences lay outside them. The test now compares the first four with etcd 3.4.23 too.

| Difference | Decision |
|---|---|
| After `revmirror compact`, a watch at the current revision was refused, and told to start at a future one. | It is served while the node has that commit's batch, in memory or in the log. Deriving its events from the rows would miss deletes, as in etcd-io/etcd#19179. Keeping it in the log would keep its whole segment. So a node that has restarted since can still refuse. |
| `Status.errors` had every warning, such as a certificate that expires soon. | It has a missing leader and, in etcd's form, `NOSPACE` and `CORRUPT`. `Alarm` stays empty: `etcdctl endpoint health` would fail on an alarm that nobody can disarm. |
| There was no gRPC health service. | Two methods with a constant answer, instead of `grpc-services` and its dependencies. Reporting readiness was rejected: probes written for etcd use it for liveness. |
| `etcdctl check perf` ends by deleting 9,000 keys of 277 bytes, which is 2.5 MB against a limit of 2 MiB. | See below. |
| `restore` called an etcd snapshot corrupt. | It recognizes the first 20 bytes of etcd's database. |

## Large range deletions

| Option | Verdict |
|---|---|
| Several commits | Not atomic, and a watcher would see several revisions. |
| A change that names the range instead of its keys | It has no size limit, but every reader of batches needs the keys: watchers, listeners, indexes, conflict checks and `revert`. |
| A default of 8 MiB for all commits | Four times the worst delay that one client can cause. |
| Four times the limit for a lone deletion of up to 32,768 rows | Chosen. The format and all readers already accept 8 MiB, and the default admits more row changes than that with short keys. |

`etcdctl check perf` now passes on three nodes, and leaves no key. Its `--load m` writes 60,000 keys, or 17 MB, which no commit can hold.

On three nodes that shared 4 cores, `etcdctl del --prefix` of 32,000 keys of 242 bytes took 1.7, 0.4 and 0.3 s. The slowest of 60 `etcdctl put` commands beside each took 836, 286 and 247 ms,
against medians of 40 to 72 ms. Ten more such deletions caused no election.

# A revoked identity is served by whoever has not heard of the revocation

**Problem.** Three releases fixed instances of one fault, each found by a model testing with real nodes:

| Who served the identity | For how long | Earlier fix |
|---|---|---|
| Calls and watches that were open; a follower that forwarded its writes | 10 s | The leader checks as it accepts a write. Nodes check each request and batch, and publish the list before the entries that follow it. |
| A restarted node, or one that lagged | Until it caught up | Catch up once after a start, and before a serializable read if 500 ms behind a reachable leader |
| A mirror that had itself been revoked and disconnected | A minute | Serve peers only while connected to a node, and no node refuses the mirror |
| A mirror behind silent links | 8.0 s | None |
| A node that was cut off | Without limit | None |

Each fix guessed from symptoms, such as connections and known leaders, whether the list was current.

**Rule.** A quorum read that began at time t proves that the list has every revocation committed before t. With TLS, rows are sent only until t + 2 s, and the
leader answers a revocation 2.05 s after applying it. It replaces the second and third fix. The wait is on the leader, so commands of 0.5.0 get it too.

| Option | Why not |
|---|---|
| Ask each node and mirror to confirm, as the [barrier](revocation-barrier.md) does | It is faster when all answer, but needs the same expiry for those that do not. Revocations are rare. |
| Use the mirror's read permit for chunks | A loading mirror has none, and it is the one that shares. Its probes are answered all the same. |
| Fail open views and streams when the 2 s end | A pause of 2 s would end every export and watch on that node. `RowGate` suspends them and asks for a confirmation instead. |
| Refuse `status` too | An operator needs it exactly when the majority is lost. It omits the fields that quote rows. |

Snapshots, chunks and long scans are checked again just before they are sent, since they wait in queues. Bytes that a socket has already accepted still arrive.

**Cost.** With TLS, serializable etcd reads end 2 s after a loss of the majority, and a snapshot download starts again if no node can serve it.
Without TLS there are no identities, and nothing changes.

**Clients.** `RevocationList` takes a name from any node, and drops one only on a quorum read that was sent later. It used to wait for the leader's list. That cannot work once
clients ignore revoked nodes: a reinstated node may be the leader. A client that ignores a node therefore makes a quorum read twice a second.

**Limits.** A node without a majority sends checkpoints and log entries to any `node` certificate that it does not know as revoked, because a cold start needs that.

A conflict, and the refusal of a hot key, need no majority. So a leader that resumed after a pause could name a changed key to a revoked writer before its first tick; this was found by reading, and not reproduced.
Those replies now omit the key under the same rule, since a client needs it only for a message. Refusing all commits of an unconfirmed leader would also hide that there was a conflict, which the
writer could have seen before its revocation, but would delay the first commits after every outage of 2 s. `AccessPolicyTest` covers the filter.

**Tests.** `IdentityRevocationTest` for nodes, `RevocationListTest` for clients, and `RevokedWriterTest` for queued commits.
`SnapshotTransferTest` and `ConnectionViewsTest` cover the check just before a chunk or a scan is sent.

## Trials on real nodes

A model that did not write the rule tested it on three nodes with TLS, with `revoke-client` and `revoke-node` in `journal/drivers/access`. After the revocation had returned, the identity
sent gets, scans, catalog reads, fetches, subscriptions, manifest and chunk requests; etcd ranges, watches and write transactions that only read; and requests for the status page.
It used both an earlier connection with an open view and new ones. Before the revocation, each kind returned rows.

| Fault across the revocation | Rows for later requests |
|---|---|
| A follower or the leader is cut off or paused; the leader is both | None |
| A follower restarts while cut off; the leader restarts | None |
| A mirror that shares chunks is cut off, paused, both or healthy | None |
| The identity is that of a removed leader, which restarts with its disk and with an empty one | None from the connected nodes. A mirror and a `StoreClient` that listed it failed no call. |

- Of 60 scans that the identity had sent earlier without reading, 2 to 4 replies arrived, also when the node had been killed: its sockets held them. A paused node delivered at most one of
  30 earlier chunk requests, in 4 of 6 trials. It was probably being written when the node paused.
- With a silent node, `identity revoke` takes 8 to 11 s, because its status queries wait for that node.
- A guess that failed: an etcd watch might hang if its identity is reinstated before the periodic check closes the connection. The event arrived, in 5 trials in one process.
- An idle cluster answered at once, and clients continued after a cold start and after a node had caught up from an empty disk.

The Python drivers named here are in commit 0aaf42b1: `git restore --source 0aaf42b1 journal/drivers` restores them.

## The administrative client

It has no lasting connections and must work without a quorum, so it cannot confirm the list as a mirror does. `RevokedNodes` takes the lists from the statuses that each command collects anyway.

| Rule | Against it |
|---|---|
| The leader's list | The revoked node claims to be the leader. |
| The lists of most nodes | Lagging and empty nodes outvote the one that knows. |
| The union of all lists | One lagging node blocks a reinstated identity. |
| Chosen: the union, without the lists that are older than that of a node which no list names | A revoked node that lists all others makes commands fail while it answers. They then name the cause. |

# The store node

The node connects the consensus core, storage, the commit pipeline and the sockets. These decisions were made by argument,
not by measurement, unless a figure is given.

## An exception on the core loop stops the node

The event loop logs an exception and continues. On the core loop that would leave a half-applied batch or half-updated
pending state, and the next commit would be validated against it. `CoreLoop` therefore stops the node, and a restart rebuilds
the state from the log. The price is that a defect which a client can trigger stops one leader after another, so everything
a client controls is decoded and authorized on the client loops, and Raft payloads are decoded outside the guard. One such
case was found while writing: an added member's address is parsed by every node, so `member add` with an unparsable host
would have stopped the whole cluster on each start. The leader now refuses it.

## Peer connections

| Option | Problem |
|---|---|
| The lower id dials | A node added later is in nobody's configuration, and an empty node knows no membership. |
| Each node sends on the connection it dialed | An empty node cannot answer a leader that its configuration lacks. |
| Both dial; both prefer the lower id's connection | One idle connection per pair. Chosen. |

Each connection has heartbeats and is closed after 3 s of silence; otherwise TCP's back-off decides when a healed partition
ends. The election hint is given only when the last connection to the leader closes.

## Operator requests name a target state

A request that waits on the leader until a learner has caught up needs waiters, timeouts and an answer for a failover.
Instead each request takes one step and answers `NOT_READY` until the committed membership matches; the client repeats it
every 100 ms. The leader holds no state, and an interrupted command can be run again.

## Readiness

"Verified" alone is true for a node that has just restarted and still replays a long log, and a follower's commit index is
limited by its own log, so it cannot measure its lag. The node instead runs a linearizable read every 250 ms and is ready
while one that began in the last 2 s has succeeded. This covers recovery, lag, partitions and removal in one condition.

## Comparing digests

Peer heartbeats carry the applied index and its digest, and each node keeps its last 4,096 digests. Putting the leader's digest
in the log was rejected: a corrupt leader would stop every healthy follower. A node stops only if it differs from a majority of
the voters. The digest is incremental, so it does not notice memory that changes after a write; `verify` does.

## The first revision of a restored cluster

| Option | Problem |
|---|---|
| The operator passes an increment | It is a guess, made during an outage. |
| The backup's revision plus 2^40 | A second restore of the same backup repeats the revisions of the first. |
| The time of the restore in microseconds | Needs a correct clock once. Revisions take 8 bytes as varints. Chosen. |

The time travels inside the new cluster id (a version 7 UUID), which the operator already copies to each node. The id also
holds a fingerprint of the backup, because nodes restored from different files would disagree at the same log index. Such
revisions stay below 2^53, so JSON parsers read them exactly, until the year 2255.

## An empty directory

The node asks its configured peers for the cluster id and accepts it when all that answer agree. Requiring a majority would
leave an operator unable to vouch after most disks are lost. A wrong id is safe, since the real peers then refuse the node.

## Monitoring

The HTTP port lives in the command-line module, because the status page needs the administration client and applications
that embed the server should not inherit Micrometer. It answers one request per connection, which bounds its work without a
queue. `AdminClient` first opened a connection per call; an open status page would then have cost each node a TLS handshake per
second on a client loop, so connections are reused.

## Wrong guesses

- `AdminClient.getStatus` first failed when no node answered. `cluster start` polls it before the first node listens, and so
  failed at once. It now reports the endpoints as unreachable, and only the `status` command treats that as an error.
- The marker directory was assumed to be memory-backed. A review pointed out that `--marker-dir` on a disk defeats the rejoin
  rule without any sign, so `server` now refuses it.

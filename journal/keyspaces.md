# Keyspaces: digests, snapshots and streams for partial mirrors

## Problem

A service that needs one prefix had to hold, receive and be allowed to see every row. A partial mirror needs three things from a node, each without
a byte of other rows: a snapshot, a stream, and a digest that detects divergence. The log's format could not change, mirrors of 0.5.0 had to keep loading
from the same checkpoints, and the commit path could not pay for it.

## Decisions

**A partial mirror's engine is an ordinary engine.** It loads a manifest and applies batches, and knows no keyspace. So the cache directory, listeners and
the digest check stay one path, and the protocol gains a scope field in four requests instead of new messages.

[keyspace-disclosure](keyspace-disclosure.md) later revised the snapshot's ranks and the entries of dropped indexes.

| Question | Chosen | Rejected, without building it |
|---|---|---|
| The digest of a new keyspace | The writer sums only the changes since its creation. The next checkpoint scans the rows once, in its pinned view, and subtracts the sum as of that view. | A scan by the writer stops publication for seconds. Sums in the tree's nodes would serve any prefix, but an update of a value, which touches no tree today, would copy a path. |
| The snapshot | Checkpoints end their chunks at keyspace bounds, and a node sends a selection of the manifest. The chunks are the same for all mirrors, so peers share them. | Ranks local to a keyspace need a second copy of each index chunk for 0.5.0. The price of global ranks is that a limited certificate learns how many rows precede its keyspace. A snapshot made on demand needs no log replay, but comes from one node only, differs for each combination of keyspaces, and lets any reader make a node encode gigabytes. |
| The frame | A projection covers exactly one log batch, so all subscribers get the same bytes. A separate *advance* of 49 bytes bridges the batches that a subscriber did not get. | One frame from the subscriber's own revision needs a header, a checksum and a compression for each subscriber. |
| Where projections are cached | In the source batch object. It lives as long as the feed's recent batches or the log's extent cache hold it, so replays share the work too. | A cache with a bound of its own would keep batches alive until the collector promotes them. |
| The history hash | Masked with SHA-256. | The real hash is XXH3 of its predecessor and the batch. An etcd write has no session id, so two hashes would confirm a guess of a short secret. Sending none would lose the check of a cached copy. |
| Own commits outside the scope | The node pushes an advance when the demanded session commits, and the leader's reply gives the outcome. For a limited certificate, the commit's author must be the subscriber. | Including such a commit in the stream breaks the sharing, and its count of deleted rows would be wrong. |
| Index entries in old batches | Filtered by the node's current catalog. Entries of an index that it no longer has follow their rows, and the mirror ignores an unknown index. | The exact catalog of each old revision is not stored. Index ids from the subscriber would make each projection depend on it. |
| Readiness | A property of each node: it has a checkpoint with the keyspace. Applying the creation starts one at the same log index everywhere. | A replicated state needs the leader to collect reports, and says nothing about a node that was down. |

## Measurements

One node with 20 million rows in 50 keyspaces, each with an index (`drivers/load-keyspaces DIR PORT 400000`), and `KeyspaceDriver`.
The node and the mirror shared three cores of a machine with a load average of 40 to 80 on 32 cores. CPU times are therefore usable, and wall times are upper bounds.

| Operation | Result |
|---|---|
| A checkpoint without keyspaces | 13 s |
| `keyspace create` of one more keyspace | 34 s, of which a paced checkpoint takes up to 30 |
| A checkpoint that also scans 49 new keyspaces for their digests | 21 s |
| A cold mirror of one keyspace, 400,000 rows | 9.8 MB downloaded, of about 500 MB; 85 to 91 MB of memory |
| Its time from `connect()` to serving, on two cores, without a log to replay | 1.8, 2.2, 2.2, 2.3 s at a load average of 45; 3.0 to 3.3 s at 77 |
| The same for an empty keyspace | 0.9 and 1.2 s |

The start took 4.0 CPU s in one profile: compilers 1.7, loading 0.8 (mostly code that was not compiled yet), the client's loop 0.5, class loading on the main thread 0.4.
So a new JVM, not the data, stands between this and 1.5 s.

A cold mirror also makes its node read the log since the checkpoint, which is up to an eighth of the data. With about 300 MB of log, near that bound:

| Node CPU for one cold mirror, ms | Search the keyspaces and the catalog for each index entry | Map each index to its keyspace |
|---|---|---|
| Slicing | 505 | 215, 187 |
| Reader threads in all | 764 | 548, 403 |

This cost follows the store, not the keyspace. It added about 0.7 s to the start. A mirror with a cache directory avoids most of it. A snapshot on demand would not be much cheaper:
a fiftieth of a checkpoint is 0.26 s, before the first chunk, and the replay averages half of its worst case. A bitmap of keyspaces for each log extent would help only those that are rarely written.

With 6,000 commits a second of one row each, and 250 streams whose receivers discard the frames, two runs:

| Streams | Client threads of the node, cores | Frames a second | MB a second |
|---|---|---|---|
| None | 0.18, 0.21 | | |
| All keys | 0.58, 0.57 | 200,000 | 600, 450 |
| One of 50 keyspaces each | 0.52, 0.46 | 64,000, 55,000 | 13, 11 |
| An idle keyspace | 0.25, 0.27 | 0 | 0 |

Slicing and encoding took 0.02 to 0.06 of those cores; most of the rest is one packet for each delivery. The digests of 50 keyspaces took 1 to 4% of the time of applying.

A partial mirror's own commits, alternated with those of a full one on three nodes beside 500 other commits a second (`KeyspaceDriver ENDPOINTS commit`), two runs:

| Mirror | p50, ms | p99, ms |
|---|---|---|
| Full | 2.25, 1.35 | 8.5, 7.1 |
| Partial, a key inside its scope | 2.30, 1.33 | 9.9, 6.7 |
| Partial, a key outside | 2.34, 1.33 | 10.0, 6.5 |

Two nodes side by side on four cores, each with `KeyspaceDriver ENDPOINT write 6000 140 2`, and only one with 50 keyspaces. Cells are the cores of the node without and with them, as ranges of three intervals of 10 s:

| | Core loop | Client loops | Engine worker |
|---|---|---|---|
| No subscriber | 0.214-0.222; 0.211-0.222 | 0.211-0.220; 0.211-0.222 | 0.041-0.048; 0.042-0.050 |
| 250 streams of one keyspace each, on the second | 0.185-0.199; 0.169-0.185 | 0.199-0.206; 0.382-0.409 | 0.036-0.039; 0.038-0.041 |

So keyspaces cost a commit nothing on the threads that decide it, and 4% of applying. A stream costs its node 0.8 millicores, without probes.

Reading the next log extent while slicing the current one was tried for a cold mirror, and dropped. With about 50 MB of log, the median start in a warm JVM took 177 ms instead of 188, in 20 alternated pairs. An empty log takes about 70.

## What went wrong

- The first running cluster never finished `keyspace create`. The model test fed the engine's catalog to the slicer, but a node uses that of `ReplicatedState`, which ignored prefix entries.
  Only a test through the command found it.
- The first version summed a probe's digests on the core loop, where a client with 1,024 prefixes could repeat that. The client's loop now does it.
- The profile showed the core loop summing the sizes of all chunks on each tick, 2% of a core at 20 million rows. `ChunkLayout` now keeps the sum.
- The capture test found one name from outside the scope: a `UNIQUE_VIOLATION` names the wider unique index, as it does for any limited writer. It has since been [removed](keyspace-disclosure.md).

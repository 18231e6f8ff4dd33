# etcd leases

**Problem.** There was no way to hold a lock, and kube-apiserver, which gives each event a lease, could not run. Rows have no field for a lease, mirrors of 0.5.0 must keep decoding
batches and snapshots, and the native commit path must not pay.

## Where leases are stored

The verdicts are by reasoning; only the last option was built.

| Option | Verdict |
|---|---|
| A field of the row | Changes the engine, the snapshot and the change that 0.5.0 decodes. |
| Hidden index entries | Backups would carry them for free. But every native write must look for an entry to remove, 60 mirrors hold them, and a lease without keys has no row. |
| Entries of the prefix catalog | Each change copies the catalog and redoes all prepared writes. |
| A table on the nodes' heap that attaches a lease to `(key, modRevision)` | Chosen. |

With the revision in the attachment, a native write needs no code: its new version has no lease, which is also what etcd's `Put` without one does. A reader of any revision finds the
lease of the version that it sees, so the table needs no snapshots, only the recently replaced versions. Two things had to learn of the table. A backup fetches it with its manifest, and replays it.
And `recover` puts the rows of its tail again, which would have detached a lock's key for good.

**A grant takes a revision,** which in etcd it does not. Without one it would be batch metadata, which streams and so continuous backups do not receive, and which neither an evaluation's dependencies nor the wait
of a follower for its own write cover. The differential test pads both stores after each such request, and then compares revisions exactly.

## Time

| Option | Verdict |
|---|---|
| A replicated wall-clock deadline, against the majority's clock as for expiry | Each renewal is a commit that all mirrors receive. An outage would end every lease at once, before any holder could renew. A majority's clock step would shorten leases. |
| The leader's monotonic clock, restarted by each leader | Chosen, as in etcd. |

A deposed leader must not acknowledge a renewal, because its successor has already started the TTL. So the answer waits for a read index, and is refused if the term has ended meanwhile: that read alone
succeeds on a follower too.

An expiry is a procedure in the expiry job's scheduler queue. It checks its timer in the step that accepts it, so a renewal during a long evaluation wins. Clients choose ids, so a lease has
a random nonce; otherwise the expiry of a revoked lease could end the next one with its id.

etcd deletes any number of keys in one revision. Here a commit is bounded, so a large lease is first marked as ending, which is replicated.

## The lock service

`etcdctl` builds its locks from transactions and watches, but jetcd calls a service. That service runs the same protocol on the node. etcd deletes the key of a canceled call unconditionally. Here that
deletion applies only while an earlier key exists, because a repeated call with the same lease shares the key, and may already have been told that it holds the lock.

## Measurements

`LeaseDriver URL 20000 30 grant put renew expire expire-one`, before it had a second client: one jetcd client with 128 calls in flight, and 20,000 leases of one key each. Three nodes of each store and the client shared five cores with other programs.
Two alternated runs; the first of Revmirror includes the compilation of its nodes.

| | Revmirror | etcd 3.4.23 |
|---|---|---|
| Grants a second | 1,110, 3,655 | 2,377, 3,015 |
| Leased puts a second | 2,664, 6,141 | 4,663, 7,267 |
| Renewals a second, each on a stream of its own | 4,880, 8,482 | 3,131, 4,414 |
| From the last lease's time to its key's deletion (s) | 0.03, 0.02 | 13.7, 15.9 |
| The same for a single lease, six times (s) | 0.01 to 0.06 | 0.25 to 0.50 |

[Sizing](sizing.md#leases) has 100,000 leases on a store of 20 million rows.

`run-kube-apiserver` with Kubernetes 1.34.3 and only its mandatory flags: it was ready after 8 s. Across a kill of the leader it stored 400 config maps and 400 leased events, and a watch received every map.
With `--event-ttl=20s`, the events expired and the maps stayed. No controller, scheduler or kubelet ran.

A mirror and a `watch` of 0.5.0 followed a rolling upgrade, and then a grant, a leased put and its expiry. The `backup` of 0.5.0 was refused while a lease existed, and its `restore` refused a file with one.

# The change feed

**Problem.** A consumer that restarted could resume `watch` only by a bare revision, only as far back as the log, and without the values that a commit replaced.
Java had only a mirror's listeners, which replace missed commits with a reload.

## Where previous rows come from

The log has only new values. All verdicts are by reasoning; only the last option was built.

| Option | Verdict |
|---|---|
| The leader writes them into each commit | An update's bytes double in the log and in the stream of every mirror, because the history hash covers them. |
| The same, for declared prefixes | It reaches as far as the log. But it needs a declaration before the first commit of interest, and every mirror still pays. |
| Each node writes an undo log | A second log with its own retention, quota and recovery, and a read of each replaced row on the apply thread. |
| The consumer holds a mirror | It needs a snapshot from before its position, and nodes keep only recent ones. |
| Read them from the row history that nodes keep for the etcd API, and from a backup beyond that | Chosen. No format changes, and nobody else pays. |

That history had one minute, less than a deploy of the consumer. A feed therefore pushes a hold to every node, which suspends the age limit for 24 hours and leaves the memory bound.
A setting would have been one more thing to get wrong before the first outage. `compact` dropped the history at once on all nodes, which would have failed a running feed that is
milliseconds behind, so under a hold it takes a minute.

The rows are a read on a view, not a part of the stream. That reuses the role check, the page limit and the read threads, and lets any node answer. It adds a read index and a round trip to a commit's latency.

From a backup, loading the state as `export` does would take a mirror's memory for a consumer that missed five minutes. A first pass sets a bit for the hash of each key that changes
after the position, and only those rows of the snapshot are kept.

## Positions

A bare revision is continued by any cluster that has reached it, and by a disk that was rolled back and has reused it. A history hash exists only at the end of a batch, and cannot be compared
after a compaction. A position has the cluster id and the random id of the revision's epoch, which the cluster remembers for 1,024 elections. A backup is read only up to its last
revision in common with the cluster, because it may have saved commits that a recovery lost.

## Pull, not a listener

The consumer's thread runs the stream's events when it polls. So back pressure is the existing pause of the socket, an exception of the consumer needs no policy, and after any failure the feed
opens a new source at its position.

## Measurements

`time-change-feed INSTALLATION 20000000 1000000 1`: one node with 20 million rows of about 40 bytes, and commits of two random rows. The node, the writer and the consumer shared five cores with other
programs, on a machine whose load average was 30 to 55. The Java consumer had a heap of 128 MiB. Three alternated runs each.

| Case | Without previous rows | With them |
|---|---|---|
| From the start of a commit to the consumer, at 2,000 a second: p50 (ms) | 3.7, 4.3, 5.7 | 5.8, 5.2, 5.6 |
| p99 (ms) | 12.0, 13.5, 17.3 | 16.4, 15.4, 14.6 |
| A million commits from the node, over a minute after the last (s) | 4.4, 5.1, 5.2 | 9.2, 9.4, 11.0 |
| The same from a backup, after `compact` (s) | 3.0, 7.2, 8.5 | 32.7, 47.6, 43.1 |
| Of that, up to the first commit (s) | 1.1, 2.1, 3.2 | 22.3, 32.6, 28.1 |

`watch --json --previous` first took 45 s for that million. It ran without the optimizing compiler, as short commands do, and built a JSON tree for each row.
With both changed together it took 30 s; `watch --json` went from 24 to 20 s, and the text form from 12 to 5 s. Those are single runs, the later ones at a load average of 50 to 60.

In that later run, with coded values in the engine, the nodes' figures were similar (4.2 to 7.6 s, and 8.4 to 11.8 s with previous rows). From the backup with previous rows it took 54, 70 and 91 s,
of which 39 to 62 s preceded the first commit. One thread reads the snapshot's chunks and every row of them; reading chunks in parallel, and skipping those outside the prefix, were not tried.

A profile of that case at 9eaee297, on three cores at a load average of about 100, took 27.6 s, with the first commit after 17.4 s. It shows no single cause, so nothing was changed:

| Work of the consumer's thread | Share of 2,036 samples |
|---|---|
| Storing 2 million previous rows and their 2 million replacements in an engine | 39% |
| Testing each of the 20 million rows against the 16 MiB filter of changed keys, one random access each | About 25% |
| Finding the previous row of each change | 13% |
| Marking the changed keys | 7% |
| Reading, verifying and decoding the snapshot | 6% |

Reading chunks in parallel could therefore save at most a third.

**A stalled consumer.** `watch --json --previous --backup` with 64 MiB of heap was not read while 500,000 rows of 1 KB were written. It then printed every change once, each with the right previous row.

## Tests

`KilledConsumerTest` kills a `watch` process at a random line, with compactions and restarts of the leader, and compares what it consumed with a model. In the fault test, three workers consume a feed
and resume from a file after each kill.

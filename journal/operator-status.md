# What operators are told

Trials of 0.2.0 found three false reports: a suspended mirror stayed `READY` with lag 0 through 3,000 commits, `member replace`
removed the old node while the new one was at revision 1,267 of 5,547, and a recovering node showed its checkpoint's revision.
In each, one quantity stood in for another: the last report for the present, synced for applied, applied for stored.

## Mirrors

| Option | Verdict |
|---|---|
| Close the connection of a silent mirror | It would vanish from the status, and no alert would fire |
| Always measure the lag against the current revision | At 6,000 commits a second and a probe every 100 ms, a healthy mirror would show up to 600 |
| Do so once the probe is overdue or the mirror is not `READY`; `UNRESPONSIVE` after 2 s | Chosen |

That alone creates a false alarm: the node that a mirror left during a partition keeps the dead connection for minutes. Name and
host do not identify a mirror, so probes now carry a random id. The status merges reports by it, and the alert takes the maximum
over nodes.

## Catching up

| Option | Verdict |
|---|---|
| The leader compares `matchIndex` | A node can have synced a log that it has yet to apply |
| The leader samples the applied index in digest heartbeats | Needs new state on the leader, and a 0.2.0 leader would lack it during the upgrade, when `safe-to-stop` is used most |
| `AdminClient` asks each node whether it is ready and has applied the leader's revision from the start of the call | Chosen. It already fetches every status before each attempt. A node that the client cannot reach counts as behind |

## The end of the log

Reading the last extent for each status would make `/healthz` depend on the disk. `LogIndex` instead keeps the revisions of its last
4,096 batches, which survives a truncation. Term and index are printed too, because they, not the revision, order two logs. The
first version changed the JSON but left the applied revision in the text table; a run on real processes showed it.

## Found by going through the other figures

- `is_leader` was 1 for an elected node that accepted no commits, which silenced the alert on a missing leader.
- A `revmirror watch` fired the alert on mirrors that do not serve.
- A node that was not ready hid its digest mismatch, and could fire the alert on a failed index from its old catalog.
- `verify` did not compare the digests that it printed.
- `safe-to-stop`, `member remove` and `transfer-leadership` counted lagging voters as caught up.
- The page showed a latency of 0 without commits, and did not say how old its figures were.

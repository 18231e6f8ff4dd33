# `init` forms a cluster from running empty nodes

## Problem

`format` needs a step on each stopped node and an id copied between them, which a StatefulSet cannot do. Whatever replaces it will be run again by a tool, also after volumes were lost. Two results would lose data:

- A second cluster forms on the empty nodes, beside or in place of the one that has the data.
- A node that has lost its disk is formatted with the *old* id. It then counts as undamaged, and a majority of such nodes elects an empty log.

The second forbids the obvious way to finish an interrupted run, which is to format the remaining empty nodes with the id of the first.

## Options

They were compared by case analysis; only the chosen one was built.

| Option | Against it |
|---|---|
| Each pod runs `format` with an id from the chart if its volume is empty | The second result, at each loss of a volume. |
| Node 1 founds a cluster of one, and adds the others | An empty node 1 founds a second cluster. Growth from one voter needs restarts. |
| The command formats one node, and the others join as empty nodes | They count as damaged, so the first election never succeeds. |
| The id is a hash of a random number of each process, as in `recover` | A node that restarts during the run can no longer prove that it was empty before the cluster existed. Two commands that saw different processes found two ids. |
| Chosen: a two-phase commit, coordinated by the node with the lowest id | It needs every node, as the first election does anyway. |

Each node saves the proposed id in the file `founding`. The coordinator's own format is the commit point, and the others format when they discover the saved id.
The file is on the disk, so it is lost with the disk. An old image that still has it equals an image from just after `format`, which the rejoin rule already covers.
The file is deleted after the format, so an interrupted format is repeated. That deletes files, and is skipped if a node has ever started on the directory.

The command only triggers the coordinator. Raft did not change.

A saved proposal binds nobody: a later one replaces it, and a node that finds another cluster joins that. So a refused `init` leaves a damaged cluster as `recover` expects it.

## Nodes that `members` omits

A replica, or the fourth and fifth node after a reinstall with three, can hold the only data. They dial the empty nodes four times a second, so an empty node refuses a proposal for 5 s after such a handshake.
That finds them only while they run. The chart therefore also looks for their volume claims.

**A wrong guess.** A founder first took the saved id from any one peer, on the assumption that the usual majority could not form. Removing that failed no test: empty peers abstain, and the first election waits for all nodes anyway.

## Evidence

`InitCommandTest` runs real nodes in the simulator. Each seed has four rounds of two concurrent commands, which are killed within 150 ms, and power losses on 60% of the nodes.
`-Dinit.seedCount=N` runs more than the default 40; 2,000 passed. Each of these planted faults fails a test: no check for files without an identity,
no check for dialing nodes, a format of a directory that has run, and a founding despite an expected cluster id.

## Limits

- If every disk is lost, `init` forms an empty cluster with a new id. Running clients refuse it.
- If disks are lost between the commit point and the formats of the others, a majority may count as damaged. `recover --yes` then completes the cluster.
- A node without a cluster has no list of revoked identities and writes no audit log.

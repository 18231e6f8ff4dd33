# Which cluster and which leader a client trusts

## Problem

In 0.2.0 the first node to answer fixed a client's cluster id. With one of five endpoints in a staging cluster, clients read
staging's data and wrote to it. Within one cluster id, a client followed any node that called itself leader once the real leader
was gone, so a former host with an old disk acknowledged commits that were then lost.

## Selecting the cluster

The options were compared by case analysis; `ClusterSelectorTest` holds the cases.

| Option | Fails on |
|---|---|
| Strict majority of the endpoints | Two endpoints with one down; three of five listed with two down; five former and five current hosts; the local default with one node |
| All endpoints that answer agree | Production is down and only the foreign endpoint answers |
| Count the endpoints that one answering node lists as members | A node reports members at the addresses of its own configuration. A staging disk under production's configuration claimed three of five production endpoints |
| Most of the cluster's voters are among the endpoints | A foreign single-node cluster |
| Count an unreachable endpoint if a majority of the voters list it; accept half if nobody disagrees | Two endpoints, one foreign and the other down |
| Chosen: the same, but half must be at least two | Half of four or more are foreign, and all the others are down |

The fifth option was built first, because a list of two with one retired host worked in 0.2.0. It let one wrong endpoint and one
outage lose writes, so such a list is now refused. The remaining case looks exactly like a list of former and current hosts during
a move. The expected cluster id covers it.

`status` shows a remainder without a quorum even if it is not selected. Operations first shared that exception, so `vouch` reached
a foreign node while production was down.

## Fencing superseded hosts

This section describes 0.3.0 to 0.5.0. `LeaderVerifier` keeps its quorum read; [one-history](one-history.md) replaces the rest.

Refusing lower terms is not enough: former hosts elect again at each restart, so their term can be the higher one, and a client
that adopted it would then refuse the real leader. Checking only the revision of a commit is too late, because the write has been
applied and each such write brings the wrong group closer to the client's revision. So `TermFence` accepts a higher term only
after a quorum read in it has reached the process's revision floor and a mirror's last probe.
That adds one read round trip to a failover. The check of a
commit's revision stays as a second line, and gives `OUTCOME_UNKNOWN`.

`vouch` can lose the disks that held the latest terms, so a vouched election advances the term to the next billion.
That also tells a mirror that an operator accepted the loss of revisions which it holds but nobody has read. A process that saw
no lost revision therefore follows the new leader; one that did refuses reads and writes until the store has caught up.

A new process that lists superseded hosts has seen nothing, and relies on the nodes' own election rules.

A wrong guess: the floor inherited from a replaced cluster was first used for the term check too. A mirror then did not load the
new cluster until it could serve it, which `FailoverTest` caught. Another: `status` first threw when it could not
select a cluster, which the fault test hit while its nodes were starting. It now lists the endpoints with the reason.

# A removed node kept its etcd clients

Found by a model that tested real processes.

## How it showed

After `member remove` of a running follower, the `etcdctl watch` commands on that node ended or missed later puts, and waiting `etcdctl lock` jobs never ran.

## Cause

The leader stops sending entries to a removed node, so the node never learned of its removal. It kept its etcd port open without a leader. etcd's clients move only when a connection closes, as that of a removed etcd member does.

## Fix

A removed node still dials the members. Each sends it `PeerRemoved` with its heartbeats once `removedIds` of its committed membership lists it. The node then closes its etcd port.

Stopping the process, as etcd does, was rejected untried: a supervisor would restart it in a loop, and `status` could no longer show it. Java clients already leave a node that names no leader.

The first version read the latest membership, on the wrong assumption that `removedIds` lists only committed removals. A replica enters that list with the removal's own entry. A model that checked the fix crashed the voters before that entry committed: the replica stayed a member, with its etcd port closed. `PeerLinksTest.reportsTheRemovalOfAReplicaOnlyAfterItsCommit` fails with that version.

## Limits

A removed node of 0.6.0, or one that reaches no member, is not told.

## Test

`EtcdLeaseTest.removedNodeEndsItsWaitingCallsAndRefusesConnections`, for a follower and for the leader.

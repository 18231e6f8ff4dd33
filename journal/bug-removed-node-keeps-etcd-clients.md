# A removed node kept its etcd clients

Found by a model that tested real processes.

## How it showed

After `member remove` of a running follower, the `etcdctl watch` commands on that node ended or missed later puts, and waiting `etcdctl lock` jobs never ran.

## Cause

The leader stops sending entries to a removed node, so the node never learned of its removal. It kept its etcd port open without a leader. etcd's clients move only when a connection closes, as that of a removed etcd member does.

## Fix

A removed node still dials the members. Each sends it `PeerRemoved` with its heartbeats once `removedIds` lists it, which happens only after the removal has committed. The node then closes its etcd port.

Stopping the process, as etcd does, was rejected untried: a supervisor would restart it in a loop, and `status` could no longer show it. Java clients already leave a node that names no leader.

## Limits

A removed node of 0.6.0, or one that reaches no member, is not told.

## Test

`EtcdLeaseTest.removedNodeEndsItsWaitingCallsAndRefusesConnections`, for a follower and for the leader.

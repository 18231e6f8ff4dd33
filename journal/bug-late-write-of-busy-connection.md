# An etcd write of a client that keeps writing committed after its timeout and undid a later delete.

A model checking the etcd fixes found it with a timeout of 2 s, a delay of 1.2 s to a follower and one of 1.05 s from there to the leader.

Cause: `WriteGate` counted the timeout from the arrival whenever the prior ping was older than half the timeout, also if the network caused that.

It now counts from the prior ping while that leaves any time. If no leader accepts the write by then, the deadline is renewed once, and only after the client has
acknowledged a later ping without having canceled the call. Cost: one more round trip in that case.

[Since narrowed](bug-late-etcd-write-after-stall.md), but then thought not fixable: a write whose prior ping is older than its timeout. A pause of the client and a delay of the request produce the same frames at the same times, and the
only lower bounds on the client's deadline, that ping plus the timeout and the last acknowledged ping, are in the past. Pinging idle connections would not help: a client
that is suspended, or reads only during calls, looks like a stalled network and would lose its writes. For the same reason, the first write of a client whose round
trip exceeds half its timeout fails: admitting it without a ping would admit a request of any age.

Tests: `EtcdDeadlineRenewalTest`, and `WriteGateTest` with an expected failure for each of the two.

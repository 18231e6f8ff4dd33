# A deposed leader's token let an etcd write commit 30 s late.

A model testing the etcd API found it: a `Put` with a timeout of 0.3 s, delayed by the network for 30 s, undid a later delete.

Cause: a reply's token took the node's current term and its own monotonic clock. A node that answered after losing the leadership paired the new leader's term
with its own clock. If its machine had the longer uptime, the token seemed fresh to that leader for as long as the difference.

Fix: a token has the term in which its issuer led when the request arrived. During an upgrade a deposed leader of 0.6.0 can still issue such a token,
so a sender also returns a token only to its issuer, and a leader refuses one that is ahead of its clock.

Cost: none; the first write to a new leader already needed a second round trip.

Tests: `StoreServiceTest.deposedLeaderIssuesNoTokenOfALaterTerm` and `tokenThatIsAheadOfTheClockOfTheLeaderIsRefused`.

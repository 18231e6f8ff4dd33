# `verify` succeeded for an unreachable member whose endpoint led to another node.

A model testing the operator's tools added a member under a second name of a running node. `verify` listed that node twice.

**Cause.** It never compared a reply's node id with the member's. It now requires a reply of each member.

**Test.** `StatusChecksTest.replyOfAnotherNodeDoesNotVerifyAMember`.

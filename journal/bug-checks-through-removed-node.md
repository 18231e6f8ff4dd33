# `ready` and `verify` succeeded while a voter was down, if their endpoint was a removed node.

A model testing the operator's tools replaced the leader, which kept running, added a voter and killed it. Through the removed node, `status` omitted that voter.

**Cause.** `StatusQuery` took the member list from the configured endpoints only, although the members that it then asked reported a later one.

**Fix.** It repeats the query with the members of any more recent answer.

**Test.** `AdminOperationsTest.checksThroughARemovedNodeCoverTheCurrentMembers`.

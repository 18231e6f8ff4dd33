# `safe-to-stop` and `member remove` approved a leader whose followers could not reach each other, and the cluster stayed without a leader.

A model testing the operator's tools cut the link between the two followers of three voters. After the approved stop or removal, writes failed with `NO_QUORUM`. 0.4.0 does the same.

**Cause.** The leader counted the followers that it reached, and the client those that it reached. An election needs the candidate's links.

**Fix.** `ElectionCheck` applies the pre-vote rule to each possible candidate, with the round trips that nodes have shared since before 0.4.0. Either end's report proves a link, for one election timeout.
A leader that remains has the longest log, so its links decide. Otherwise a voter that cannot win counts for no other either, because it refuses them all if its log is the longest.
The request lists the nodes that the client found lagging, so that one majority must be both connected and caught up. The removal of a healthy voter now also counts possible voters.

**Cost.** Both requests gain a field on 0.5.0 connections. A new link is reported after 0.7 s, so the leader delays a refusal of `safe-to-stop` for a missing link by 1.5 s, and approves if the link appears.
A cut is reported within a second.

**Tests.** `AdminOperationsTest`: `checksRefuseALeaderWhoseFollowersArePartitioned` and the five tests after it. `DelayMatrixTest.linkNeedsARecentReportFromEitherNode`.

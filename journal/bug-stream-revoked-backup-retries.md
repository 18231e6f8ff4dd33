# A revoked continuous backup kept retrying while a removed node was running.

A model testing the operator's tools revoked a backup while one of three members was down and a replaced node still ran. The backup logged that node's
`NO_QUORUM` forever. `StreamEndpoints` had added the removed node's outdated members, so two refusals counted as 2 of 4. No release has this bug.

A majority now counts the members that a current node last reported. Outdated members are still dialed.

Test: `StreamFailoverTest.topologyOfARemovedNodeDoesNotHideARevocation`.

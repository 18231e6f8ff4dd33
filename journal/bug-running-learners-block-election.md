# Two running learners with longer logs kept a bare majority of the voters from electing a leader.

A model testing the operator's tools killed two of three voters under writes, then the leader, and restarted the two. Two learners ran throughout. Writes failed with `NO_QUORUM`
until `vouch --absent`. Five voters and 0.4.0 do the same; one learner does not.

**Cause.** The last entry reached only the learners. `VoteRequestHandler` made them refuse each voter's pre-vote, and they cannot win themselves.
`PossibleVoterRule` counts each refusing learner after the first as a refusing voter.

**Fix.** A learner grants a pre-vote if its log contains the candidate's last entry and no later membership entry. It then knows of no move or promotion that the candidate lacks,
and would have granted had it not received the further entries. `raft/model/membership.pml` has the rule.

A unanimous pre-vote also starts a cold start, which that learner must refuse, and which would keep it from winning its own. It therefore grants only while its own last pre-vote
missed a member, and until it is asked for a cold start vote.

**Open.** A membership entry that reached only the learners still blocks the election. Disregarding that refusal is unsafe for the same reason as with
[stopped learners](bug-stopped-learners-block-election.md): such an entry may record a move, and the refusal keeps former hosts from electing a leader. `vouch --absent` ends the wait.

**Tests.** `PossibleVoterTest.learnersWithLongerLogsDoNotPreventAnElection` and the one after it. `ElectionLimitsTest.twoOfThreeVotersElectALeaderWhileTwoLearnersHaveALaterMembership` is an expected failure.

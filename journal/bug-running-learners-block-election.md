# Open: Two running learners with longer logs keep a bare majority of the voters from electing a leader.

A model testing the operator's tools killed two of three voters under writes, then the leader, and restarted the two. Two learners ran throughout. Writes failed with `NO_QUORUM`
until `vouch --absent`, and `status` did not name the learners as the cause. Five voters and 0.4.0 do the same; one learner does not.

**Cause.** The last entry reached only the learners. `VoteRequestHandler` makes them refuse each voter's pre-vote, and they cannot win themselves.
`PossibleVoterRule` counts each refusing learner after the first as a refusing voter.

**A safe fix probably exists, but none has been tried or proved.** Disregarding refusals is unsafe for the same reason as with [stopped learners](bug-stopped-learners-block-election.md):
learners that were promoted after a move also have longer logs, and their refusal keeps former hosts from electing a leader. A running learner can tell the two cases apart, however.
It could grant a pre-vote if its log contains the candidate's last entry and no later membership entry. It then knows of no move or promotion that the candidate lacks,
and would grant today if it had not received the further entries. Its vote counts toward no majority, and its cold start vote would still compare the logs.

That changes an election rule, so it first needs the models in `raft/model` and the simulation of former hosts. It does not cover a membership entry that reached only the learners.

**Workaround.** Start another voter, or run `vouch --absent` with the stopped ones. Keep at most one learner.

**Test.** `ElectionLimitsTest.twoOfThreeVotersElectALeaderWhileTwoRunningLearnersHaveLongerLogs` is an expected failure.

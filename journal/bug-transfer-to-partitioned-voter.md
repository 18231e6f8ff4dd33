# `transfer-leadership` to a voter that reached no majority left the cluster without a leader until its timeout.

A model suspected it from the code, and another reproduced it with five voters, of which the target reached only the leader. On real processes of 0.4.0, one command raised the term
by 24 in 20 s. The simulated cluster had no leader for 9.7 of 10 s.

**Cause.** A transfer skips the pre-vote, so the target deposed the leader and lost the election. The former leader won the next one, and the command sent its request again.

**Fix.** `MembershipOperations.transferLeadership` answers `NOT_READY` until the target has reported links to a majority of healthy voters. The leader counts as one, so nothing
changes with up to three voters. With more, a transfer to a node that has just connected can wait for its report, about 1 s.

Without an id, the client selected the most current follower once, and timed out if that one was partitioned. Letting the leader choose is not idempotent: a repeated request
would move the leadership again. So each attempt offers another follower, until the leader differs from the first (`transferWithoutAnIdSkipsAVoterThatReachesNoMajority`).

**Not changed.** A leader that stops, is removed or has a stalled
disk does not check the links either. It cannot win again, so a bad target costs one failed election.

**Test.** `ElectionLimitsTest.transferToAVoterThatReachesNoMajorityStartsNoElection` fails without the fix. On real processes, the term now stays.

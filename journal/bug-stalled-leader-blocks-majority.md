# A leader with a stalled disk and a cut link stopped all commits

A model testing the core found it on real processes. The leader of three nodes lost its link to one follower, and then its disk stalled. Both followers were
healthy and connected, but none of about 170 puts was saved in 40 s.

**Cause.** Such a leader transferred only while the others committed without it. Check-quorum counted the leader itself, and the follower that still heard it
refused the other's pre-vote.

**Fix.** The leader resigns if its commit index stands still while the followers that have synced beyond it and the silent ones make a majority.
It waits 3.6 s if its own disk is behind. Otherwise, as when one of five nodes is stalled and two are cut off from the leader, it waits 7.2 s, and resigns
only if it has committed in its term, so that elections do not repeat. The same run now saves puts again after about 4 s.

The time counts from the followers' sync and not from the leader's write, so equally slow disks cause no election. Two other options were rejected by reasoning:
a transfer needs a committed log, and a pre-vote by the follower ends at the leader's next heartbeat.

**Cost.** The leader cannot tell a crashed follower from a cut link. In the first case the resignation gains nothing, and an election follows the stall.
No commit or read is possible during that stall either way.

**Tests.** `StalledQuorumTest`, with three and five voters.

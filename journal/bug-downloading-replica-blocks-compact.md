# `compact` waited for a replica that was downloading a snapshot.

A model ran `compact` while a replica downloaded 30 MB at 4 Mbit/s, and the command timed out.

**Cause.** The command waited for every reachable node that followed a leader.

**Fix.** It waits for no replica.

**Cost.** A replica may still have the history for a short time after the command has returned.

**Test.** `StatusChecksTest.compactionWaitsForAVoterButNotForAReplica`.

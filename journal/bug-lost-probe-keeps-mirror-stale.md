# After a vouch, a probe of a lost revision kept a mirror `STALE`, or made it report a digest mismatch and reload.

A model testing the client library read it from the code. Scripted nodes confirmed both effects; it was not run on real processes.

**Cause.** A probe waits until the mirror has applied its revision, and later probes wait behind it. If the vouch lost that revision before it arrived, the probe blocked the
queue until the store passed the revision, and was then compared with the other history.

**Fix.** A mirror discards its pending probes when it accepts the first leader after a vouch. Doing so at every change of leader or source would make a lagging mirror stale.
If a batch of the new history arrives before the leader is accepted, the mirror can still reload without need, which is safe.

**Tests.** `MirrorSyncTest`: `probeOfARevisionThatAVouchLostDoesNotBlockLaterProbes`, `probeOfALostRevisionIsNotComparedWithTheHistoryAfterTheVouch`.

# A mirror that had read a commit which a `vouch` lost continued on the kept history, if one of its connections was half-open.

A model testing recorded histories saw a mirror read `revoked`, then `granted`, and write again (O18). A machine had been destroyed without a FIN or RST,
and its replacement had the same endpoint.

**Cause.** A connection was admitted by the topology of the link with the same endpoint. The half-open link still had the accepted term, so the mirror subscribed
to the replacement, reloaded and served. The next read raised the floor above the lost revision, and the check of the leader then found no loss.

**Fix.**
- Each connection is admitted by its own topology. Snapshots need no rule of their own, because only an admitted probe lets a copy serve.
- A stream ends when its node reports a vouch that the client has not accepted, and a floor that was found to be lost is tested in every later check.
- A link that lacks its stream's topology for 250 ms is replaced. Otherwise half-open links would keep the client from accepting an ordinary new leader.
- A probe's reply also counts if its connection was admitted when the probe was sent, has the same topology, and no vouch or restore was accepted since.
  Without that, a leader transfer made a mirror stale whose stream lagged by 1.5 s.

**Rejected.** Refusing the process for good at the first report of a loss: a vouch for former hosts would stop the clients of the real cluster.

**Tests.** `MirrorSyncTest.halfOpenLinkAdmitsNoStreamAfterAVouchHasLostTheFloor`, `keepsServingWithHalfOpenLinksIfNothingIsLost`,
`laggingStreamKeepsServingAcrossALeaderTransfer` and `failoverReplacesNoConnection`; `ClusterFloorTailTest.laterRevisionDoesNotHideADetectedLoss`.

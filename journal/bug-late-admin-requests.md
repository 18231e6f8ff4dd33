# A delayed `identity reinstate` undid a later revocation, and a vouch outlasted the command that sent it.

A model testing access control found the first; a model reading the node's code suspected the second.

**Cause.** A reinstatement was refused only if its connection was over 2 s old, and a repeated revocation wrote nothing. Membership
requests and vouches had no limit, and a node kept a vouch until it found a leader or restarted. So a vouch that had timed out could
still elect a leader, and lose commits, when another node started hours later.

**Fix.** `RequestFence` refuses these requests if the node has applied a membership entry since the handshake of their connection, or if the
connection is too old. `revoke`, `reinstate` and `member add` commit an entry even if nothing changes, which fences earlier requests and keeps a
deposed leader from confirming an outdated list. A vouch carries its timeout, counted from the handshake, after which the node withdraws it. One from an older client lasts 30 s.

**Tests.** `ClientConnectionTest.delayedRequestDoesNotUndoALaterIdentityChange` and its neighbors; `AdminOperationsTest.vouchEndsWithItsTimeout`.

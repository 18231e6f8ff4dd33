# An etcd call that had committed was reported as not applied.

A model testing the etcd API found it: `LeaseRevoke` of 150,000 keys failed with `request timed out` between two of its commits, and all keys were deleted.
A search for the same mistake found the other two rows.

| Call | Reported | Now |
|---|---|---|
| `LeaseRevoke` in several commits | The refusal of a later step | `LeaseRevocation` reports an unknown outcome after its first commit. |
| `Lock` whose key was written | The failure of the following read, such as `no leader` | `UnaryResponder` replaces the refusal of any call that has applied a write. |
| `Compact` that was proposed before a leader change | `NOT_LEADER`, and then `compacted` for the forwarder's second attempt | `ProcedureCall` reports an unknown outcome. |

Rejected: completing a revocation without its caller's admission check. A commit could then name an identity after its revocation. The lease's expiry completes it instead.

Tests: `LeaseTest.revocationIsNotRefusedAfterItsFirstCommit`, `EtcdLeaseTest.lockIsNotRefusedAfterItsKeyWasWritten`, `CommitOutcomeTest.proposedCompactionIsUnknownAfterALeaderChange`.

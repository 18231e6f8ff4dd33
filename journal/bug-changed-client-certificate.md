# A running client could not commit after its certificate got other rights, and ignored a new certificate with the same name and expiry.

A model testing certificate rotation found the first two, and one that checked their fix the third.

| Symptom | Cause | Fix |
|---|---|---|
| After a prefix was added, every commit failed with `PERMISSION_DENIED` until a restart | The client kept its session, which belongs to the old role and prefixes. | A denial on another connection than the session's own replaces the session and reruns the transaction. |
| A writer that had become a reader still committed | `NodeLink` identified a certificate by its names and expiry. | It compares the chain. |
| Commits in flight during a change of prefixes ended with `OUTCOME_UNKNOWN` | They were resolved on the new connection, which may not. | They wait for their reply on the old one. |

**Rejected.** A new session for each connection: failovers would use up the 65,536 sessions whose outcomes the store keeps.

**Cost.** The first commit that is really denied after a reconnection runs its body twice.

**Tests.** `CertificateRotationTest.clientCommitsAfterItsKeyPrefixesHaveChanged`, `commitsInFlightSucceedDuringAChangeOfKeyPrefixes` and
`clientAppliesACertificateWithTheSameNameAndExpiry`.

# One version step for all fixes of 0.7.0

**Problem.** Several fixes need every node to agree, or need a field that 0.6.0 cannot decode. Each could have added its own gate.

| Option | Result |
|---|---|
| No step: fix everything inside the formats of 0.6.0 | A node of 0.6.0 could lead again at any time, and accept what the new rules refuse. |
| A second gate beside the one of 0.6.0 | Three membership formats in use, and mixed clusters of three releases to test |
| **Move the gate** | As [in 0.6.0](supported-releases.md): nodes speak to one earlier release. |

Membership format 7 has the fields of format 6, and records that every member has run 0.7.0. Formats 1 to 5 decode as 6, because no node of 0.5.0 can connect.
That removed the six gates that refused the features of 0.6.0, and the `AppendRequest` without a fingerprint. Four tests of those gates went with them.
Clients of 0.5.0 are still accepted, since a cluster of 0.6.0 may have them.

`recover` used to write the current format. It now keeps the source's, so that a recovery in the middle of an upgrade does not lock out the nodes of 0.6.0.

Cost: a running cluster of 0.5.0 must pass through 0.6.0, or stop for the upgrade.

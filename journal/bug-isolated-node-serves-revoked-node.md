# A node that has missed the revocation of a `node` certificate sends it checkpoints and log entries. Open.

A model recorded it as a limit of the [revocation rule](revoked-identities.md), which stops rows for all other roles 2 s after a node's last contact with a majority.

**No fix keeps the cluster recoverable.** A node without a majority gets the same request, with the same valid certificate, in two executions:

1. The caller is a member that needs the data before a majority can be confirmed, as in a cold start or a `recover` with empty disks. It must be served.
2. The node is partitioned, the others have removed that member and revoked its name, and the caller has stolen its key. It must be refused.

| Remedy | What it breaks |
|---|---|
| Apply the 2 s rule to nodes | Execution 1: the majority needs the data, and the data the majority. |
| Serve only names in the node's membership | It does not help in execution 2, where the node has missed the removal too. A replacement host with a new name could not take part in a `recover`. |
| Without a majority, serve only names that are connected as peers | It would pass the test below, but a peer states its own node id, so the caller would first connect as a member. |
| A revocation waits for every node | No key could be revoked while a node is down, and the stolen machine may be that node. |

If a node's key is stolen, also replace the authority on every node, and stop those that cannot be updated.

Test: `IdentityRevocationTest.nodeThatMissesTheRevocationOfANodeSendsItNoCheckpoint` is an expected failure.

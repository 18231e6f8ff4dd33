# A restored cluster never started if a founding node had a revoked name, and `ready` named a false cause.

A model testing the operator's tools revoked a replaced `node-3`, and restored the backup on a deployment that used that name again. No leader was elected,
and `ready` said "another process is connected as that node".

The name must stay revoked, so `restore` now refuses that node before it writes anything. It still needs no certificate: if a revoked one is installed
later, the status of the other nodes names the revocation.

Test: `RestoreRevokedNodeTest`.

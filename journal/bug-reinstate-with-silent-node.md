# Not reproduced: `identity reinstate` was suspected to fail on every attempt while one node is silent.

A model reading the code suspected that the 2 s status timeout uses up the 2 s for which a connection may carry a reinstatement.
On three processes of 0.4.0 with one follower stopped by SIGSTOP, the command succeeded in 9 s: after a refusal, the next connection opens after the status query.
Each attempt now has its own connection. `AdminOperationsTest.identityChangesSucceedWhileANodeIsSilent` covers the case.

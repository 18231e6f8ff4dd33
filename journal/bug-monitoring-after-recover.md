# `recover` stopped a node with invalid TLS files, and emptied the status page

**Found by** a model that tested real processes.

| Showed as | Cause | Fix |
|---|---|---|
| A node that was ignoring a half-renewed certificate exited during `recover` | The restarted monitoring server created an admin client that read the files again | It uses the node's environment |
| `subscribe` failed beside such files | Each feed, and a client's restart after heap exhaustion, creates an environment | Those start from the client's loaded credentials, and then poll the files |
| The status page of the last of three nodes showed no cluster | It needed a majority of the configured nodes | It asks the node's current members |

**Tests.** `AccessControlTest.componentsThatStartBesideInvalidFilesUseTheLoadedCertificate` and `MonitoringServerTest.statusPageShowsTheClusterAfterMostConfiguredNodesHaveLeft`.

# `EmbeddedCluster` could lose a node's port to another socket, which failed tests now and then.

Found by a model that repeated a new test under load: one run of 28 ended with a `BindException`.

**Cause.** The cluster probed a free port, closed it and bound it later. Any socket could take it in between, or while the node was stopped.

**Fix.** A socket that is bound with `SO_REUSEADDR` and never listens keeps the port until the cluster closes. It is bound to the wildcard address, because
BSD systems allow a second bind only for another address. Only Linux was tested.

**Test.** `EmbeddedClusterTest.stoppedNodeKeepsItsPort`, which failed without the fix.
